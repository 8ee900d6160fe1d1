# A restore changed final periods

**Found by** the reviewer of the known bugs, a model.

**Symptom.** After a restore, invoiced periods had less usage than on their invoices, and were final again with those figures.

**Cause.** The restore replaced all usage with the dump's.

**Fix.** Periods that have become final since the dump keep the ledger's usage, request records and adjustments.

**Failed attempt.** The first version filled a second without usage from the dump. The operator tester, a model, restored an older dump and
then a newer one, which changed a final period. Such usage is now an adjustment, once. Only a dump of another ledger still fills those
seconds, since a new ledger reports all of the past as final and empty.

**What remains.** If the ledger is lost, usage after its last backup exists nowhere, so no fix is possible. A point-in-time restore replaces
the files of a ledger that may be unreadable, and still rewinds the periods after its target. Where both copies are final, the dump's figures
are used. Two ledgers' usage for one tenant in one second is not added up, since a repeat would then add it again.

**Tests.** `test_final_periods_do_not_change`, `test_usage_that_a_final_period_lacks_becomes_an_adjustment`,
`test_a_final_request_that_runs_in_the_dump_is_billed_once`. `test_a_final_period_keeps_its_usage`, for a point-in-time restore, is an expected failure.

**Cost.** The restore copies the requests of those periods. To discard them, empty the ledger first.
