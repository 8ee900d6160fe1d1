# The autoscaler counted workers that gateways do not use

**Found by** the core tester, a model.

**Symptom.** A scale-down stopped the two fast workers of four, and 40 of 40 streams then missed the gap limit. When the gateway could reach no running worker, every request got 503 and no stopped worker was started.

**Cause.** The controller knew only each orchestrator's own prediction. One whose round trips exceed the gap limit raises that limit, and so predicts a high capacity. An unreachable one is never full.

**Fix.** A gateway reports the orchestrators that it cannot reach or finds slow, normally none. A worker that most gateways have avoided for 10 s adds no capacity, is replaced, and then drains first.

**Cost.** While most gateways reach no worker at all, the controller starts the stopped machines, a few at a time.

**Tests.** `AvoidedWorkersTest`, `ReplacesAWorkerThatGatewaysAvoid`, `ReportsSlowAndUnreachableOrchestrators`.
