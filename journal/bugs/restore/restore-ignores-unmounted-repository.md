# A restore ignored an unmounted repository, and succeeded from a stale one

**Found by** a model, in the unreleased fix that lets repositories differ.

**Symptom.** One repository was behind after an outage, and the other's mount point was empty. The restore exited with 0, without the later
commits and revocations.

**Cause.** pgBackRest reports an empty mount point like a new or lost repository, and the restore left those out.

**Fix.** An empty repository counts like an unreadable one, unless the others can be shown to be complete: etcd belongs to their ledger, and
their newest branch contains the confirmed position that the primary stores there each second. A restore that gives etcd to another ledger
deletes the position, which would otherwise vouch for the next attempt.

**Rejected.** Refusing every empty repository would need a flag after the plain loss of one. A marker in the stale repository cannot be
written while it fails. The owner of the mount point proves nothing. The data that was set aside may be that of a standby that was down for days.

**Tests.** `test_a_restore_does_not_ignore_an_unmounted_repository`, `test_second_repository_restores_on_replaced_hosts` and
`test_an_empty_repository_is_ignored_only_if_the_others_have_the_confirmed_position`.

**Cost.** After the loss of a repository together with all ledger hosts, a restore needs `--unverified-keys`. Nothing that survives tells that
case from this bug.
