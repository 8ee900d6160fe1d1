# After a crash during the unpack on a ledger host, every rerun of the playbook failed

**Found by** the restore tester, a model.

**Cause.** apt refuses any install while a half-installed package has no archive, and the ledger's packages were installed before the command that names the `.deb`.

**Fix.** The `.deb` is installed first.

**Test.** `tests/deployment/test_playbook_roles.py`.
