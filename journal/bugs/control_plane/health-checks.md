# Two idle connections blocked a node's `/health` for 30 s

**Found by** the core tester, a model.

**Cause.** CivetWeb gives each connection a thread, and had two. More threads would only raise that number.

**Fix.** The metrics port now uses the gateway's HTTP server on one thread, where a new connection replaces the oldest of 64 idle ones.
That removes a dependency.

**Test.** `NodeRuntimeTest.AnswersBesideIdleConnections`.
