# A new gateway met orchestrators of 0.8.0

**Found by** the operator tester, a model, in two ways. An orchestrator of 0.8.0 refuses a new gateway's schemas and tools.

| Trigger | Effect | Fix |
|---|---|---|
| A gateway was down or new, so the playbook started it first | 21 to 42% of the requests with tools got 503. The health check then blocked every run | The playbook refuses before it changes anything, unless an earlier run has left that gateway down or no other runs |
| Stopped workers returned with 0.8.0 after the upgrade | With six of eight, 35% got 503 on an idle cluster | That refusal no longer counts as one of a request's three attempts |

Starting such a gateway in the gateways' step would be better than a refusal. But its host's target starts all units, the health check expects it, and it may be the host that runs that check.

The first version looked for a missing package, so it did not refuse once an interrupted run had installed that for the expert hosts (its tester, a model). It now reads each orchestrator's revision.

**Cost.** An operator adds gateways and changes the package in two runs. A request needs one round trip for each refusal.

**Tests.** `test_upgrade_survives_a_broken_package_and_an_interruption_without_a_failed_request` and `test_schema_reaches_the_only_upgraded_orchestrator`.
