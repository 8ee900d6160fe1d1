# A time during a failover could not be restored

**Found by** the second operator tester, a model. Another model found the second case by reading.

**Symptom.** A primary was cut off from its standbys, but not from the repository. A restore to a time before its successor's first commit
failed with `the replay ended before ...`.

**Cause.** The old primary archives its last segment when it demotes itself. That branch is longer than the successor's share of the timeline,
so the restore follows it. PostgreSQL ends a recovery only at a commit after the target, and that branch has none.

The same selection ignored a timeline that ended within its first segment, and so has no segment of its own. After one restore into such a
timeline, a second one to a later time in it followed the first one's branch, and silently lacked the commits in between.

**Fix.** If the branch has no commit after the target, and continuous WAL shows that a successor by failover made its first commit after the
target, the whole branch is replayed. The timeline in use at the target is now chosen among those of all history files.

**Rejected.** The tester proposed to follow the successor. But a history file does not tell a failover from an accepted loss, after which the
old branch holds confirmed commits that the successor lacks. The restore would have dropped them and succeeded.

**A wrong guess.** The first fix replayed the whole branch after an accepted loss too, reasoning that no more could be had. The ledger tester,
a model, showed that this reports success for a target in WAL that was never archived, without confirmed commits. So did the earlier code, if
the stale member had all of the archive. An accepted loss now adds a comment to the parent's history file, which PostgreSQL copies into every
descendant's, and no restore passes such a switch point to reach its target. A shutdown checkpoint cannot tell the two cases apart, because it
follows the last archived segment. Losses that 0.6.0 accepted have no comment.

**Tests.** `test_a_time_during_a_failover_is_restored`, `test_a_time_in_the_unarchived_wal_of_an_accepted_loss_is_refused` and
`test_branch_selection.py`.

**Cost.** Such a restore can include commits that the old primary never confirmed, as a crash could. It reads a few more segments.
