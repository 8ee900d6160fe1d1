# A repository that was replaced during a base backup got no backup

**Found by** the restore tester, a model. **Still open.**

**Symptom.** An empty directory replaced a repository while a base backup ran. It got neither a backup nor WAL.

**Cause.** The running backup creates its directory there, and then fails. `stanza-create` refuses a nonempty directory without `backup.info`.

**Not fixed.** The schedule would have to delete backup directories. An intact backup looks the same while an operator copies it there, or if
`backup.info` was lost. The bug was found too late to test such a deletion, so none was tried.

**Test.** The expected failure `test_an_incomplete_backup_is_removed_from_an_uninitialized_repository`.
