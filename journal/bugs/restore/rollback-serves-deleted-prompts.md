# After a restore to the schema of 0.6.0, that release could serve deleted prompts

**Found by** a model that read the earlier fix of this case.

**Symptom.** A tenant was deleted and unsuspended after an upgrade. After a point-in-time restore to before the upgrade, the ledger's `get_request()`
returned its earlier prompts again, until a newer program opened the ledger. A rollback to 0.6.0 never does that.

**Cause.** The restore only stored the deletions, for the migration that hides deleted content.

**Fix.** In that schema, the restore also purges the content. It first ends the running requests, so that their checkpoints are billed.

**Test.** `test_a_ledger_of_an_earlier_schema_serves_no_deleted_content`.
