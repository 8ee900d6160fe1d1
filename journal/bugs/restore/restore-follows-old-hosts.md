# A restore followed the timeline of replaced hosts

**Found by** an operator tester, a model.

**How it showed.** A ledger moved to new hosts by a restore, and the old hosts were then stopped one by one. A later restore exited with 0, without
the 20 requests of the new ledger, and with a revoked key.

**Cause.** An old standby was promoted, and archived a higher timeline under the same system id. A restore replays the highest one.

**First fix, incomplete.** A restore failed if that timeline left the history of the confirmed position in etcd. That missed a lost etcd, and a target
time after the new ledger had archived a still higher timeline. The refusal also shared `--unverified-keys` with other problems, of which only the first was shown.

**Fix.** The archive itself shows the conflict: a branch that failed over, or committed, after a later restore or accepted loss began. A restore then lists
the timelines and needs `--timeline`. This also covers a rehearsal on the live repository. The other problems are now all named.

**A regression.** A restore tester, a model, showed that a second restore to a time during a failover made every later one fail so. Its history entry had the
reason of a failover, and now has that of a restore; `test_a_time_during_a_failover_is_restored` checks it. The mark of a loss would have refused that time afterwards.

**Rejected.** Following etcd's timeline would lose data silently when a ledger moves back to its old hosts. Following the last restore would after a rehearsal.

**Tests.** `test_the_operator_selects_the_timeline_after_replaced_hosts_have_failed_over` and `test_only_hosts_that_outlive_a_restore_make_the_archive_ambiguous`.
`test_a_timeline_that_lacks_confirmed_commits_is_not_restored_silently` fabricates its timeline, so it checks only the diagnosis.

**Cost.** Every restore needs the flag until the other hosts' WAL has expired. Clocks that differ by more than a restore's downtime cause the refusal too.
