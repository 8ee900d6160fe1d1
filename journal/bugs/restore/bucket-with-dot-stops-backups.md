# A bucket name with a dot made pgBackRest refuse the whole configuration

**Found by** the dependencies tester, a model.

**Symptom.** With the bucket `acme.backups` as `repo2`, every command failed with error 032, also for `repo1`. `s3-key-type = "web-id"` was accepted too, and needs two variables that no unit sets.

**Cause.** The generator checked each value alone, by its own copy of pgBackRest's rules.

**Fix.** The generator runs `pgbackrest help COMMAND` on each generated file, which loads and cross-checks all options and opens no repository. It refuses `web-id`.
Our table of names and types stays: pgBackRest only warns of an unknown name, skips required options for `help`, and can quote a secret.

**Cost.** The generator needs pgBackRest if the inventory has `[backup]`.

**Tests.** `test_a_combination_that_pgbackrest_refuses_is_refused`.
