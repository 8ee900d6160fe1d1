# A point-in-time restore revived revoked keys

**Found by** the review of the manual, which told the operator to repeat later revocations, suspensions and deletions.

**Cause.** They are rows, which the restore rewinds like any other.

**Fix.** `restore-backup --time` first replays the whole archive, exports them with `restrictions.sql`, which a dump's restore uses
too, and applies them before the restored data is installed. The archive is the source because the old disks may be gone. If it is
unreadable, or an old data directory has newer WAL, the operator must pass `--unverified-keys`.

**Tests.** `test_restore_branches.py`, `test_restore_failures.py` and `test_backup_sequences.py`.

**Cost.** A restore to a time takes two restores. A revocation that was lost with every disk before it was archived is still lost.
