# Responses and Messages on top of chat

## Problem

Agents use `previous_response_id`, `item_reference`, custom and namespace tools, or Anthropic's Messages API. Servers agree only on chat
completions. The Responses renderer also merged two tool calls that both had index 0, and made a message of the line feeds before a call.

## Decisions

- **One builder and one delta reader** serve both protocols, so a rule such as "a new ID starts a new call" exists once.
- **A conversation is the previous chat body plus its output.** Keeping only each turn's input would store less, but a turn would read the
  whole chain, and the first link's expiry or deletion would break it. The body is self-contained, and the body store shares its prefix.
  Instructions are not inherited, so the stored format records their size within the system message.
- **References need no index.** An item's ID contains its response's ID. The parser performs no I/O: it lists what it lacks, the handler
  loads that concurrently, and it runs again. Requests without references parse once.
- **Tool aliases need no storage.** The renderer derives them from the echoed `tools`. A custom tool's input arrives in one delta, because
  it is a string inside JSON arguments that may turn out invalid.
- **Changed event numbers get a new stored format.** Adding `response.queued` to existing requests would repeat or skip an event for a
  client that resumes between an old and a new replica.
- **Messages blocks are sequential, chat tool calls are not.** Buffering all calls to the end would be simple but delay every one. A call
  streams live, and a later one waits only while the open call's arguments are incomplete JSON.
- **An unknown `finish_reason` is a truncation.** vLLM's `repetition` had become `completed`.

## Cost

`BenchmarkTimeToSubmit`, a 3 KB body of 24 messages, median of each of three runs on a loaded 32-core VM: chat 56 µs (49 to 59 before),
Responses 124 to 128 µs (111 to 123 before), Messages 96 to 106 µs. A translated request is parsed twice. That is under 0.3% of a 50 ms
target, so no single-pass parser was written. Not copying the body for the parser cut allocation for 2 MB from 6.3 to 4.2 MB.
