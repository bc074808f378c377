# A reply equals the engine's own

## Problem

The gateway asked every server for a stream, and merged the chunks for a client that wanted none. Reports about other
gateways suggested that this loses data, but named it only by kind. Mocks could not find it, because a mock's two modes
agree wherever its author believed that they do.

## How it was measured

`TestGatewayReplyEqualsDirectReply` sends each request to a real engine and through a cluster: streamed and not, and once
more through a proxy that breaks the first two attempts after nine events. It flattens both replies to paths and values
with its own code. The fields come from the installed engine's OpenAPI schema, or from llama.cpp's `/props`, so a new
field fails the test until it has a case.

| Engine | Found in the first run | Result |
| --- | --- | --- |
| llama.cpp | An unstreamed result lacked the logprobs of the tokens that the reasoning parser removes. | Sent without a stream |
| llama.cpp | `return_progress` made a cut reply count 55 tokens instead of 29, and end early. A progress chunk carries the count of the slot's previous request. | That count is ignored. |
| llama.cpp | Two prompts were billed differently in a stream. | Several choices are sent without a stream. |
| llama.cpp | Its unstreamed response repeats the client's prefill. Passing requests through would have put that text into Messages replies. | A Message with a prefill is always streamed. |
| vLLM | `echo` added `prompt_token_ids`, which only its stream has. | Sent without a stream |
| vLLM | A legacy completion with a stop string ended after 18 of 20 tokens when it was cut. | Fixed in the continuation |
| vLLM | A new repair for hidden answers doubled the start of an answer, without any cut. | Fixed before its release |
| SGLang | Every unstreamed response has `metadata.weight_version`, and no stream has it. | Rebuilt from `/model_info` |
| SGLang | Each cut repeated the reasoning. The probe was blamed first, but the test's cluster had `reasoning_continuation: field`, which SGLang ignores. | The test uses the default. |
| Both | `continuous_usage_stats` was dropped. | Each stored event gets its counts. |

## Which unstreamed requests are streamed

| Option | Result |
| --- | --- |
| Always stream, and repair each difference | That was release 0.4. A tool parser for streams differs from the one for whole replies in ways that no repair can list. |
| Never stream | Exact, but no unstreamed reply could be paused, and a hang would show only after a long timeout. |
| Stream until a call starts, then ask for the rest without a stream | Not built. It samples the decision to call twice, which makes calls less likely. |
| Stream unless a field is known to differ | A new field of an engine would lose data silently. |
| **Stream only if every field is known to survive** | Chosen. Plain chat stays preemptible, and an unknown field costs preemption instead of data. |

The first version had only the list of known fields. It made the simulated server's own `sim_reply` field pin every
unstreamed request, which five simulation tests noticed. The same would happen to any pool with a private field, so a
pool that opts in now vouches for unknown fields, as it does for cuts. The fields that are known to differ have a second
list, for which nobody can vouch.

A whole response is one event, of up to `max_output_bytes`. Splitting it into mergeable chunks would have needed a rule
for every large value, such as a base64 string outside `delta`. Staged output is invisible until its last part, so the
runner simply divides it at any byte. The test stores 68 MB, which is more than one log entry holds.

## Counts

`cached_tokens` came from the last attempt, which hits the request's own cache entry: 96 of 100 tokens instead of 0.
Only the first generation's count is the client's. If that is lost, the count is 0 and marked, since a miss is something
that the direct call could have returned. Storing it in the log would cost a field in each stop record, for a case that
needs a leader change between two attempts.

Exact counts for every server are impossible, because a stream without running counts does not say how many tokens a
chunk holds. So each count has a mark. It is stored with the result, which keeps the replays of earlier releases
unchanged. In `message_start` the mark is outside the message, because the SDKs copy that message's usage into the final
one. A stored count for each choice was dropped: a whole response has none, so that count would still need its mark.

`system_fingerprint` is missing when the gateway closes vLLM's stream at a stop string. A remembered value could be that
of a replaced server, and in the profile it would keep replies from moving between servers of different sizes. It stays
absent.

## Stop sequences of Messages

Engines match stop strings in the reasoning, so a reply could end before its answer. The gateway now matches them alone,
in the answer. The line feeds that a template puts after the reasoning must not count, or the common sequence `\n\n`
would empty every answer. This also lets llama.cpp's replies name their sequence.

## A request on a reused connection

Resending after a reset could start a second generation. Failing the attempt instead exposed two races that the resend
had hidden. Engines close an idle connection after 5 s, so none is used within 0.5 s of that age. And llama.cpp closes a
connection just after a stream although it announces keep-alive, which failed half of the tests on the real engine. The
mocks had shown nothing.

## Deleted turns

A Response stores its whole prompt, so a deleted turn reached the model through any later one.

| Option | Result |
| --- | --- |
| Store only each turn, and load the chain | A conversation would end when its first turn expires, after an hour. |
| Delete the later turns too | It needs an index across shards, and a second commit for each turn. |
| **Store the IDs of the earlier turns, and check them** | Chosen. Expired turns leave the list, so a call reads one record for each turn of the last hour. |

The copies in later turns stay on disk until those expire, but nothing can read or extend them.

## `web_search`

Refusing it would stop Codex, which offers it to every provider. Codex is recognized by its `client_metadata`, and
everybody else now gets 400 instead of an answer without a search.
