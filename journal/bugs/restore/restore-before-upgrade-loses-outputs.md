# A restore to a time before the upgrade deleted all retained outputs

**Found by** the restore tester, a model, in 0.8.0.

**Symptom.** After a point-in-time restore to a target on 0.7.0, each reference to a later streamed response got 400.

**Cause.** The union ran on the target's old schema, and skipped every table that it lacked. The export also omitted requests over a day older than the target, even if they were still resumable, so their deleted prompts returned.

**Fix.** Both copies are migrated first, and the code for old schemas is deleted. A copy with a later migration is refused, since its tables have no rule. `union_rules` lists each table's rule, and drives the generic ones. The export starts at the target's oldest stream.

**Cost.** The restored ledger always has the current schema, so a restore does not undo a migration.

**Tests.** `test_a_backup_of_an_earlier_release_keeps_the_rows_of_later_tables`, `test_every_table_has_a_union_rule`, `test_a_copy_with_a_later_migration_is_refused`, `test_content_that_the_ledger_deleted_stays_deleted_for_an_old_request`.
