# A truncated call made every later turn of a conversation fail

**Found by** a model-run test of the clients, on real engines.

**Symptom.** `max_output_tokens` ended a Response inside a call. A request with that `previous_response_id` then ended in
`attempts_exhausted` on llama.cpp, and in status 400 on SGLang. The client cannot edit a stored turn.

**Cause.** The call's arguments went into the chat history as they were, and those engines parse them as JSON.

**Fix.** Every `function_call` of the input, stored or sent, gets the conversion that Messages applies to a result: empty
arguments become `{}`, and others that are not an object are wrapped in one. Chat Completions passes the client's own
messages on unchanged.

**Test.** Two cases of `TestParseRequestTranslatesToChat` in internal/api/responses.
