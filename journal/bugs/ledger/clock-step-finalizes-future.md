# A step of both clocks finalized future periods and deleted records

**Found by** an earlier review, by a model. It was a known bug of 0.8.0.

**Symptom.** If PostgreSQL's and a gateway's clocks stayed ahead for over 15 minutes, as on one machine, future periods became final, and prompts and records were deleted.

**Cause.** After a pause of 15 minutes, maintenance trusted the new time.

**Fix.** `clock_steps` records each jump of over 5 minutes. Every retention period is extended by the steps within it, so data expires by elapsed time. That cannot protect finality for longer than its delay, so the final time also lags by the steps of over an hour, until the clock is set back or `moeserve retention --confirm-clock` is run.

**Cost.** A downtime of all gateways looks like a step. After one of over an hour, periods become final that much later until it is confirmed, and gateways log that. Data is kept longer by each downtime.

**Rejected.** A monotonic clock does not survive the reboot at which a clock is most often wrong. Catching up gradually only delays the damage.

**Tests.** `ClockStepTest`. Its first test required finalization and deletion after the pause, and now requires neither.
