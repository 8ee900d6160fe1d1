# A paused peer executes a crashed gateway's relayed calls late (open)

**Found by** the core tester, a model, in 4 of 6 runs with three overlapping faults. `usage_is_final` went back to false, and a part of the cap stayed reserved. No bill was wrong.

**Cause.** A relayed call has no deadline. The late renewal follows the spool's replay, so the ledger takes that spool for a copy of a live gateway's.

**Options, not built.** A deadline needs comparable clocks. Ignoring one late renewal would widen the case in which a real copy releases a live gateway's reservations, which is a wrong bill.

**Test.** `KnownIssueLateRenewalOfAnExitedGatewayKeepsUsageFinal`.
