# A restore into a new ledger confirmed a step of the clock

**Found by** the third operator tester, a model, by reading.

**How it showed.** A dump had an unconfirmed step of 400 days. In a new ledger the clock counted as stable and right, so nothing held back final periods and deletion.

**Cause.** The union [keeps the ledger's rows about the clock](restore-pauses-maintenance.md), and a new ledger has seen no step.

**Fix.** A new ledger takes those rows of a dump that has unconfirmed time. If its own clock is right, the step back cancels the dump's.

**Cost.** After such a restore, maintenance waits as after a downtime.

**Limit.** Without such a step, a new ledger whose clock is ahead cannot be told from an old dump.

**Test.** `test_a_new_ledger_keeps_an_unconfirmed_step_of_the_clock`.
