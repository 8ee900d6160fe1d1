# With every expert host dead, `/health` blamed the orchestrators

**Found by** the history tester, a model.

**Symptom.** `/health` and new requests said `no orchestrator is available`, while all orchestrators were running.

**Cause.** A killed host stays in the table for 10 minutes, and an orchestrator without a host refuses sessions.

**Fix.** If a connected orchestrator reports that it is isolated, the error is `no expert host is available`. The table's states would be wrong
without a controller, or with one that is cut off.

**Test.** `test_health_names_killed_expert_hosts`.
