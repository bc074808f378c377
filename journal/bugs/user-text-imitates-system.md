# User text reached the model exactly like a later system message

**Found by:** a model-run test of the client API.

**Symptom:** a user message, or a text document in a tool result, with `<system>` on its own line gave the server the
same messages as a real system message.

**Cause:** nothing escaped the tag, and a tool result's text document moved to the user message.

**Fix:** a text document stays in its tool message. In user text, a `<system>` that ends a line becomes `<system&gt;`,
also across parts and JSON escapes. Escaping every such tag was set aside, because it would change quoted XML, such as
Maven's `<system>GitHub</system>`. Tool messages have their own role, and stay unchanged so that an agent can edit the
files that it reads.

A first version ignored the letter case, and so damaged the `<System>` element of every Windows event.

**Test:** `TestUserTextCannotImitateSystemText` and `TestTextDocumentStaysInItsToolResult`.
