# O7 in object storage: an emptied bucket never got another backup

**Symptom.** A bucket is emptied during a base backup, which continues to upload and then fails. `stanza-create` refuses the
remaining objects, so the repository gets no backup and no WAL. [A mounted one](pooler-and-emptied-repository.md) renames them.

| Option, checked against the source of pgBackRest 2.45 | Result |
|---|---|
| `stanza-delete` | It needs a stop file, and deletes everything, even the info files that another member has just written |
| `repo-rm --recurse` of directories without `backup.manifest` | An intact repository looks the same while an operator's copy of it is paused. It also leaves a WAL segment whose upload was in progress |
| `repo-put` of info files that were created elsewhere | The next backup or expiry deletes the directories that those files do not list, so the same deletion happens later |
| Move each object with `repo-get --raw`, `repo-put --raw` and `repo-rm` | **Chosen.** A wrong decision loses no byte, and `--raw` needs none of the passphrases that were in the lost info files |
| The same for mounted repositories | Three processes for each file would replace one atomic rename, which also works for complete backups. Not built |

**Fix.** Both kinds follow one rule: without an info file and without a change for 30 s, the files move to `incomplete-*`. An object
is removed only after its copy is stored. Its destination is fixed, so a failed move continues at the next check and adds no second copy.
A move by copying is not atomic, so a bucket with a `backup.manifest` stays unchanged, and the log names the operator's step.

**From the source.** `repo-get` suppresses errors of its output, so the size is compared with the listing. It writes to a temporary file,
because `repo-put` would store the truncated content of a pipe. `repo-put` and `repo-rm` are marked internal, so a later pgBackRest
may change them; the tests run the real program.

**Tests.** `tests/restore/test_backup_object_storage.py` uses a small S3 server in the harness. Its first test failed before, with
`backup directory and/or archive directory not empty`. In a separate run with MinIO 2025-01-20, an encrypted repository was emptied during a
real backup, which left 49 objects. Their move and the next full backup took 7 s, and `pgbackrest restore` succeeded.

**Limits.** Azure and GCS use the same commands, and were not run. A `repoN-host` with a file system still needs an operator. So does a
repository that is left with only one of `archive.info` and `backup.info`.
