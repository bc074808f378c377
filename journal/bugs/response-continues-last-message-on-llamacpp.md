# On llama.cpp, a Response continued the last assistant message

**Found by** a model-run test of the clients, on real engines.

**Symptom.** A Response with `previous_response_id` and no `input` completed with an empty text, and the turn after it got
400. A `refusal` part in the input got 400 on llama.cpp and SGLang.

**Cause.** llama.cpp takes every final assistant message for a prefill, which the Responses API does not have. No field of a
request turns that off. Neither engine knows `refusal` parts.

**Fix.** For that engine and API, an empty user message follows the assistant's. A refusal becomes text.

**Cost.** The prompt has an empty turn that it lacks on other engines. A sidecar of commit 51a94f1, or llama.cpp as a
`generic` server, still continues the message.

**Tests.** `TestRequestWithoutPrefillStartsNewTurn`, and a case of `TestParseRequestTranslatesToChat`.
