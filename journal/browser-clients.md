# Browsers, and the retention of Responses

A trial with Chromium and the Vercel AI SDK found four faults. The options were compared by reasoning.

## A reload behind the proxy

The proxy gives each call a key, so that it can resume it, and a request with a key runs without a reader. It therefore
cancelled the request when its client left, and a reloaded page found `cancelled`.

| Option | Outcome |
| --- | --- |
| The proxy waits before it cancels | The page may return through another proxy, and the slot is used meanwhile. |
| Its requests need a reader from the start | A proxy that is cut off for 30 s would lose a request that it retries for 60 s. |
| It releases the request once the client has left | Chosen. One record makes the request behave as one without a key. |

The cost is that a closed stream frees its slot after 3 s instead of at once, and a pinned one after 30 s, as without the
proxy. The first version checked the caller with a read that counts as a poll, so released streams kept their slots for
the whole 30 s.

## The end of an EventSource

It reconnects after every 200, and stops at 204. Only a `GET` with `Last-Event-ID` gets 204: the SDKs resume with
`starting_after`, and expect a body.

## Tool arguments

A field in the body would have to be removed for every engine, and OpenAI's APIs have none with that meaning, so the
switch is a header. Anthropic's `eager_input_streaming` has it. The Vercel AI SDK sets that field on every stream, which
costs its users the recovery of a call whose server is lost, so the header can also switch it off.

## Stored Responses

The Vercel AI SDK refers to earlier turns by ID, so its conversations got 400 after `retention.results`. A longer
retention for Responses alone looked like one line, but a result file stays until its last record has expired, and a
checkpoint's results expired together. One Response a minute would have kept every chat result for a day.

| Option | Outcome |
| --- | --- |
| Copy the Responses out when the other results expire | They would land among newer results, and be copied again each hour. |
| A third series of files | Every reader, the scrubber and the repair would have to choose the series. |
| A second range of file numbers in the same series | Chosen. Only writing and the cleanup after a crash know of it. |

A tombstone had the same effect before: one `DELETE` kept its checkpoint's files for 25 hours. It now stays in the database.

A day is 24 times the disk space, so a default needs a budget. A full disk refuses all requests, and evicting old
Responses would differ between replicas. The leader instead shortens the retention of new Responses, from half of the
budget on, and at the budget they get what they got before. Large prompts count with the whole body store, because their
chunks are shared. A cluster with gigabytes of live prompts therefore extends the retention less than it could.
