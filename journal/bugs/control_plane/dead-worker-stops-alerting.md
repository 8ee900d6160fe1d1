# A dead autoscaled worker stopped alerting

**Found by** a model that reviewed the changed promises, by reading.

**Cause.** `MoeserveProcessDown` [ignores autoscaled workers](autoscaled-worker-operations.md). `MoeserveNodeUnreachable` ends when the leader removes the
node, after 10 minutes. One worker that never starts fails once in 4 minutes, which is around the threshold of `MoeserveWorkerCommandsFail`.

**Fix.** The leader exports the number of workers that have neither served nor stopped since a failure, and `MoeserveWorkerFailed` fires after a minute of that.
A dead worker is stopped only once enough others serve. A new leader learns of the failure when its own start times out, after 3 minutes,
so the rule looks back 5 minutes.

**Rejected.** `keep_firing_for` needs Prometheus 2.42, and an older one would reject the whole file.

**Cost.** The alert ends 5 minutes after the repair.

**Tests.** `test_dead_worker_counts_as_failed_until_it_serves_and_stopped_one_does_not` and `test_alert_rules_fire_as_expected`.
