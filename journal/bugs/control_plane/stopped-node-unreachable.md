# An idle node that was stopped with SIGTERM stayed `unreachable`

**Found by** the operator tester, a model.

**How it showed.** After the documented removal of an idle orchestrator or gateway, `MoeserveNodeUnreachable` held for 10 minutes.

**Cause.** The draining state waited for the next periodic heartbeat, and an idle node exits before that.

**Fix.** `ClusterAgent::StartDrain` sends a heartbeat at once.

**Test.** `test_status.py::test_idle_node_leaves_the_table_after_sigterm`.
