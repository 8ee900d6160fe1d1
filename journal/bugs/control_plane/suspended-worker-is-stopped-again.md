# A worker that its stop command had suspended was stopped again after each start

**Found by** the core tester, a model.

**Symptom.** With hibernation as the stop, a worker got two starts and two stops in 45 s and never served.

**Cause.** Its nodes resumed with their cordon, which the leader took for a predecessor's drain.

**Fix.** A worker that this leader has started becomes `serving`, which lifts the cordon.

**Tests.** `SuspendedWorkerServesAfterItsStart`.
