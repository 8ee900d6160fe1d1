# A restore refused a complete archive in a new repository

**Found by** the tester of the last fixes, a model. It was a regression of [an unreleased fix](restore-ignores-confirmed-position.md).

**Symptom.** A repository was added after the last promotion. `restore-backup` reported WAL that was never archived, and asked for `--unverified-keys`.

**Cause.** PostgreSQL archives a history file only at the promotion, so that repository lacked it. Every past switch point in etcd then counted as a
later one, and the archive seemed to end at the first.

**Fix.** Without a history file, the switch points before the end of the timeline's first base backup count as its ancestors', up to one for each lower
timeline. A restore from that repository cannot switch before that point.

**Rejected.** Ignoring all switch points in that case: an abandoned timeline of such a repository would hide unarchived WAL again.

**Withdrawn as a precaution.** The first version also used that count to ignore an empty repository. The restore tester, a model, suspected that a restore from that
other repository could look like an ancestor. Its three runs were refused correctly, since the new history kept all earlier switch points. Still, without the history file, an empty repository needs `--unverified-keys`, as before.

**Tests.** `test_an_archive_without_a_history_file_is_refused_only_if_it_lacks_wal` and `test_an_empty_repository_is_reported_if_the_others_lack_the_history_file`.
