# A draining worker was stopped with its streams when its orchestrator was silent for 3.5 s

**Found by** the core tester, a model.

**Symptom.** The stop command ran 3.4 to 3.8 s into a partition between the orchestrator and the controller, while the streams still flowed.

**Cause.** A disconnected orchestrator reported no sessions. The guard for that case required both of the worker's nodes to be disconnected.

**Fix.** A worker is not drained while its orchestrator is missing, for up to the command timeout, as for a machine of unknown state.

**Cost.** A worker whose orchestrator exits during a drain runs for up to 180 s more.

**Tests.** `DrainWaitsForASilentOrchestrator`.
