# A cloned member that became the primary left a gap in the archive

**Found by** the second operator tester, a model.

**Symptom.** While the repository was down, a member cloned the primary and later took over. After the repair, the archive lacked all WAL from
the start of the outage to the clone, although both standbys had held it. No time in that range could be restored.

**Cause.** A standby releases every file before the primary's first unarchived one, which assumes that the primary has held them all.
`pg_basebackup` copies no earlier WAL, and marks the segments and the history file that it streams as archived.

**Fix.** Before a clone replaces the old data, it copies the files that the primary has not archived, and marks them as ready. This covers
replaced hosts and the members that clone a restored ledger too.

**Rejected.** Standbys could push what precedes the primary's oldest file. But two of them would write the same temporary files, and a few
failovers in one outage make every member clone, after which none has the backlog.

**Tests.** `test_a_cloned_successor_archives_the_backlog_from_before_its_clone`, and the second model test of `test_backup_sequences.py`.

**Cost.** During an outage of a repository, a clone copies up to 16 GiB more, and needs the space for it. If the primary does not answer for
15 s, or the disk fills, the clone is installed without the rest and logs an error: commits may be waiting for it.
The third operator tester, a model, measured 11.5 s for 64 segments on idle cores and 29 s on busy ones, which extrapolates to 3 to 8 minutes
for 16 GiB. Copying after the standby streams would avoid that wait, but the member could then lead before it has the backlog.
`test_commits_do_not_wait_until_the_only_standby_has_cloned_the_backlog` is an expected failure.
