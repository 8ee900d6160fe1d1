# A restore ignored an unreadable repository, and a new one stayed empty

**Found by** the third operator tester, a model, in the unreleased fix that lets repositories differ.

**Symptom.** One repository was behind after an outage, and the other was unreadable during the restore. The restore succeeded without the
last requests, and revived a revoked key. Also, a repository that was added while the only other had failed received nothing.

**Cause.** The restore took the end of the readable repositories for the end of the archive. The backup service never claimed an empty
repository beside an unreadable one, because it might have been the empty ledger of replaced hosts.

**Fix.** An unreadable repository makes the restore refuse, unless the operator passes `--unverified-keys`. A ledger that has a tenant claims
an empty repository beside an unreadable one, and one that has none logs why it does not.

**A wrong guess.** At first, a tenant also let it claim one beside another ledger's. The ledger tester, a model, showed that the installation's
test tenant then made the replacements' ledger the one that was restored. That rule is gone, and a restore refuses repositories of two ledgers.

**Tests.** `test_a_new_repository_replaces_a_failed_one_and_no_restore_ignores_it` and `test_backup_rules.py`.
