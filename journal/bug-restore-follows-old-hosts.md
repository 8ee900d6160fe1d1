# A restore followed the timeline of replaced hosts

**Found by** an operator tester, a model.

**How it showed.** A ledger moved to new hosts by a restore, and the old hosts were then stopped one by one. A later restore exited with 0, without
the 20 requests of the new ledger, and with a revoked key.

**Cause.** An old standby was promoted, and archived a higher timeline under the same system id. A restore replays the highest one.

**Fix.** A restore fails if that timeline leaves the history of the confirmed position in etcd. This needs the ledger's etcd, and does not cover a
target time after the new ledger has archived a still higher timeline.

**Rejected.** Following etcd's timeline instead would lose data silently when a ledger moves back to its old hosts.

**Test.** `test_a_timeline_that_lacks_confirmed_commits_is_not_restored_silently`. Its foreign timeline is fabricated, so it checks the diagnosis;
the tester's case with two deployments checked the outcome.
