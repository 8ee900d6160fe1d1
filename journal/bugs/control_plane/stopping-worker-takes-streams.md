# A worker took streams after its stop command

**Found by** the control-plane tester, a model.

**Symptom.** A burst arrived while a provider needed 10 s to power a drained worker off. The worker took 4 streams, which then stalled for 9 to 11 s.

**Cause.** Nodes knew only the cordon, under which an orchestrator is the gateways' last resort. That is right while it drains, because the drain can
be cancelled, but a stop cannot.

**Fix.** The leader sends `StopAdmission` to a drained worker, and runs the stop command only when a heartbeat confirms it. An orchestrator that has
taken a session meanwhile ignores the message, except at the drain timeout. It admits again when its cordon ends, as after a failed stop.

**Tests.** `test_stopping_worker_takes_no_request` and `StopsWorkerOnlyWhenItAdmitsNoSession`.

**Cost.** A stop comes a heartbeat later, and such a burst gets 503.

**A side effect.** The first version reported `is_admitting` in every heartbeat. Those bytes shifted the simulation's timing enough to fail
`ClusterKeepsGoodputUnderOverload`: all requests were good in a run that must be overloaded, so that check has no margin. Only a cordoned orchestrator now reports it, since the leader reads no other.
