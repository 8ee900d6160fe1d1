# Speed probes kept an idle, slow worker draining until the timeout

**Found by** the core tester, a model.

**Symptom.** It was still `draining` after 60 s, in which it admitted only probes.

**Cause.** Gateways probed every slow orchestrator, and a probe counts as a session.

**Fix.** A draining orchestrator gets no probe.

**Tests.** `ProbesNoDrainingOrchestrator`.
