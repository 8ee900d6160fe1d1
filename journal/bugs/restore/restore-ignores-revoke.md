# `--unverified-keys=revoke` revoked nothing on replaced hosts

**Found by** an operator tester, a model. The code was unreleased.

**Symptom.** A key was rotated just before all ledger hosts were lost. After `restore-backup --unverified-keys=revoke`, the old key worked.

**Cause.** The flag applied only if the restore had evidence of lost WAL. Replaced hosts have neither the old etcd nor the old data, so they have none.

**Fix.** `revoke` always revokes every key, as the manual said.

**Still open.** It misses the keys that were created after the target, which a later restore can bring back. The restore tester, a model, found that by
reading, too late for a fix. `test_the_choice_to_revoke_covers_the_keys_after_the_target` is its expected failure.

**Test.** `test_the_choice_to_revoke_needs_no_evidence_of_lost_wal`.
