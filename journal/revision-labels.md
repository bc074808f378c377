# Binding a revision label to a process

## Problem

A source labels an address, and learns late that another process has it. The controller described the new process under
the old label, and a new connection verified only what the engine reports. In the rehearsal of
[registration](registration.md), 112 of 22,407 replies had text of two revisions.

## Options for a new process under an old label

They were compared by reasoning.

| Option | Assessment |
| --- | --- |
| Read the source again, or wait, and then trust it | A file that a person edits, a DNS cache and a watch can all be late by any time. |
| Keep the server out of service | Each crash would take a server out of a static list until an operator acts. |
| A profile for each such process | Safe, but a loss of 600 servers would make 600 cells, each of which a request asks for a spare slot. |
| **One shared profile that continues nothing** | Chosen. No reply moves, so none can mix, and the capacity stays. Its long replies keep their slots. |

`server add` does not confirm a label, because operators run it after an upgrade in place, before they edit the label.

## Three places had the hole

1. The catalog stores the `Instance` of the process that first answered under the label. Without one, any outage ends
   the binding. The state travels with a server to another partition, which would otherwise bind the label anew.
2. A process that is replaced between two health checks never has an outage. So each connection to a labelled server
   also verifies that `Instance`, which costs one more GET on vLLM and SGLang. Unlabelled servers do not pay it.
3. A cell returned a server to service by itself after a short outage. It now waits for the catalog if the label has no
   `Instance`.
