# Two faults of `/health`

**Two idle connections blocked a node's `/health` for 30 s** (the core tester, a model). CivetWeb gives each connection a thread, and had two.
More threads would only raise that number. The metrics port now uses the gateway's HTTP server on one thread, where a new connection
replaces the oldest of 64 idle ones. That removes a dependency. Test: `NodeRuntimeTest.AnswersBesideIdleConnections`.

**With every expert host killed, a gateway blamed the orchestrators** (the history tester, a model). An unreachable host stays in the table for
10 minutes, and counted as present. This is still open. Only the message should count reachable ones, because the controller alone
may be cut off. Expected failure: `test_health_names_killed_expert_hosts`.
