# A server closed a new connection while its attempt waited for a leader

**Found by** a model's reading of the code, and reproduced with a test server.

**Symptom.** An attempt failed as if its server had crashed, although it had sent nothing before the server closed the
connection.

**Cause.** After a dial, a runner waits until a leader confirms the attempt, which can outlast a server's idle timeout. Only the
failure of a reused connection was retried.

**Fix.** After a wait of over 1 s, the runner closes the unused connection and dials again. That limit doubles each time, so a
slow link to the leader cannot prevent the request. Testing the socket instead would consume a TLS session ticket.

**Cost.** One more dial after such a wait.

**Test.** `TestServerClosesNewConnectionDuringWaitBeforeWrite`.
