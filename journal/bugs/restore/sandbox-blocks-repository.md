# The units' sandbox depended on the backup repository

**Found by** the operator tester, a model. A failed mount prevented the start of `moeserve-ledger`, and the sandbox stopped backups.

**Cause.** The units had `ProtectSystem=strict` and `ReadWritePaths=-REPOSITORY`. systemd resolves that path once, when the unit starts,
and the `-` ignores only a missing path. So any other error fails the start, and a directory that is created later is read-only.
`ProtectHome` and `PrivateTmp` also hid repositories under `/home` and `/var/tmp`.

**Fix.** The units no longer name a repository. With a mounted one they have `ProtectSystem=full`, and drop any setting that covers it.

**Test.** `test_backup_units.py` checks the generated settings. The tester's scripts were lost, so the causes come from reading the
units. Under systemd 252, in containers, the fixed units took backups into a directory that was created after their start.

**Cost.** These two units can write wherever the user `postgres` can, apart from the system and home directories.
