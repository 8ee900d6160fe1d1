# A `repoN-host` stopped the base backups of every repository

**Found by** the dependencies tester, a model.

**Symptom.** With a mounted `repo1` and a `repo2-host`, neither got a base backup, and `repo2` got no WAL. The manual described such a host as working.

**Cause.** pgBackRest runs `backup` only on a repository's host, and refuses a file with both a `pgN-host` and a `repoN-host`. Ours always has the other members as `pgN-host`.

**Fix.** The generator refuses the `repoN-host` options, and the code for them is deleted. The playbook's last play waits for a base backup in each repository, and then runs `check-archive`.
That also reports what no validation can: a wrong key, an unwritable mount or an `http://` endpoint.
The first version of that play never ended on a hung repository (the tester of that fix, a model), so each command now has a timeout.

**Cost.** An install waits for its first backups. Installing the replacements of lost ledger hosts now ends with an error, since the repositories belong to the lost ledger; the hosts are installed by then.

**Tests.** `test_invalid_options_get_an_error_that_names_the_key`, `test_install_fails_until_each_repository_has_a_base_backup_and_new_wal`.
