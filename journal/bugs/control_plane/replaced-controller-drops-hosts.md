# The steps for replacing a controller caused an outage

**Found by** a tester, a model, as a lead. The fixer, also a model, reproduced it, on 0.6.0 too.

**How it showed.** The only controller got a successor at another address, followed by the documented rolling restart. Streams stalled from the restart of
the last expert host, and new requests got 503 until a gateway had restarted.

**Cause.** The steps left the old controller running, so it kept its lease. Each restarted host drained, and then reported only to the successor.
The old leader rightly removed it from the table of the orchestrators, which had yet to restart.

**Fix.** The steps stop the old controller first. Nodes then keep their last table. No code changed: a leader cannot tell such a host from one that has left for good.

| With two nodes of each role, and four streams at each step | Longest gap |
|---|---|
| The old steps | The outage |
| The new steps | 0.11 s |
| Two rolling restarts: one adds the successor, and one follows the old controller's stop | 0.14 s |
| A restart at the same address, 0 to 4 s after SIGKILL or SIGTERM | 0.15 s |

**Tests.** The steps have none. `test_requests_succeed_without_any_controller` and `test_restarted_controller_keeps_placement` cover what they rely on.

**A defect of those steps,** found by the deployment tester, a model. `moeserve status` got 503 until the gateways had restarted, but the steps wait for it after each unit.
They now add the successor of the only controller first.
