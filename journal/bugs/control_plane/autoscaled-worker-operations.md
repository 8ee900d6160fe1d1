# Autoscaled workers raised alerts, and got commands after their removal

**Found by** the operator tester, a model.

| Symptom | Cause | Fix |
|---|---|---|
| Each stopped worker fired `MoeserveProcessDown` twice, for as long as it was off | The rule could not tell autoscaled targets from others | The generator labels them, and the rule ignores them |
| After the documented removal of a worker, the leader ran its stop command | The steps left the controllers' `workers` list unchanged | The steps install and restart the controllers first, as in the tester's passing control |

**Cost.** No alert reports a blocked metrics port on an autoscaled worker. Its crash [needed another alert](dead-worker-stops-alerting.md).

**Tests.** `test_alert_rules_fire_as_expected` and `test_only_dedicated_workers_are_autoscaled`. The corrected steps have no test.
