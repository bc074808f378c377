# The record check of commit 5846e29

A model-run test recorded clients' requests on real processes with mock engines, and checked the record with a checker of
its own. It killed, paused, cut off and restarted replicas, sidecars and servers. The load used all four APIs, the proxy,
keyed retries and resumptions.

| Runs | Count | Accepted requests | Faults | Kills of all replicas |
| --- | --- | --- | --- | --- |
| All | 30 | 52,691 | 1,868 | 101 |
| With 20 replicas | 10 | 16,830 | 769 | 18 |

No request was lost, no token was wrong, and no key started twice. The check found two bugs, which are in
bugs/cancellation-on-cut-off-leader.md and bugs/status-counts-all-choices.md.

It also showed two known issues: 276 unread requests were cancelled late because leaders changed, and 4 pinned streams on
plain servers ended in `server_lost`. Four requests started after `max_wait` while all replicas were down, and one ended
in `attempts_exhausted` after five failures. Its other 739 flags were errors of the checker or its harness, and 75 more
were matched to expected cancellations, mostly by count.

A record does not show the promises on security, the operator's tools, real engines or most exact timeouts.

Two leads were not followed. Withheld tokens do not reset the count of failures. Three requests reached a server twice
under one attempt number, and the two that were inspected followed a connection reset before any token.
