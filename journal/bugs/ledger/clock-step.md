# A wrong ledger clock made future periods final

**Found by** the review tester, a model.

**Symptom.** PostgreSQL's clock was 40 days ahead for 5 s. The next 40 days were then `final` with no usage, and all calls became adjustments.

**Cause.** Maintenance advanced `final_time` to any time that the clock showed. The same mistake deleted resumable content, idempotency keys
and usage by second. After the step back, leases counted from a time 40 days ahead, so none could expire.

**Fix.** If the clock moves by over 5 minutes between two runs of maintenance, finalization and deletion pause for 15 minutes. A step back
counts as an outage for leases, and end times in the future are reset. All of it is SQL, so it also covers 0.6.0 gateways.

**Rejected.** Comparing with the gateway's wall clock does not help on one machine, and its steady clock does not see a boot with a wrong
hardware clock. Lowering `final_time` when it is in the future would let a clock that is behind reopen invoiced periods.

**Tests.** `ClockStepTest`.

**Cost.** A downtime of over 5 minutes looks like a step, so periods become final and prompts are deleted up to 15 minutes after the restart.
A clock that stays wrong for longer than that is believed.
