# A Response with logprobs could not be continued

**Found by:** a model-run test of the client API.

**Symptom:** after a reply of 160 KB with `top_logprobs: 20`, every next turn got 413.

**Cause:** the history was rendered with 40 MB of logprobs, which counted toward the body limit although no server
receives them.

**Fix:** a history is rendered without logprobs.

**Test:** `TestLogprobsOfPreviousResponseDoNotCountTowardBodyLimit`.
