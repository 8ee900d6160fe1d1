# A restore changed final periods

**Found by** the reviewer of the known bugs, a model.

**Symptom.** After a restore, invoiced periods had less usage than on their invoices, and were final again with those figures.

**Cause.** The restore replaced all usage with the dump's.

**Fix.** Periods that have become final since the dump keep the ledger's usage, request records and adjustments.

**Failed attempt.** The first version filled a second without usage from the dump. The operator tester, a model, restored an older dump and
then a newer one, which changed a final period. Such usage is now an adjustment, once. Only a dump of another ledger still fills those
seconds, since a new ledger reports all of the past as final and empty.

**Point-in-time restores** run the same function, `final_periods.sql`. They already replay the whole archive first, and now copy the rows that
it needs to files. Which rows those are depends on the target's `final_time`, which is known only after the second replay, and the disk has no room for
both copies. So the export starts a day before the target, and both replays are repeated in the rare case that this was too late. A tenant that was
created after the target is kept, without keys, only if it has final usage: keeping all would stop a restore from undoing an import. The merge can
write many WAL segments, so the private server now keeps them for the archive. If the merge fails, `--unverified-keys` goes on without it.

**What remains.** If the ledger is lost, usage after its last backup exists nowhere, so no fix is possible. Where the ledger's own dump is final, its figures
are used.

**Tests.** `test_final_periods_do_not_change`, `test_usage_that_a_final_period_lacks_becomes_an_adjustment`,
`test_a_final_request_that_runs_in_the_dump_is_billed_once`. For a point-in-time restore, `test_a_final_period_keeps_its_usage` and `test_later_changes.py`.

**Cost.** The restore copies the requests of those periods. To discard them, empty the ledger first.
