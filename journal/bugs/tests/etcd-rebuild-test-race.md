# The tests of etcd's rebuild failed now and then

**Found by** a CI run on a loaded machine. The key that a test had written before two members lost their data never became readable.

**Cause.** etcd writes its commit index to disk only together with a later entry, and `--force-new-cluster` discards the entries after the stored index.
Usually a write of Patroni followed the test's. With three plain etcd members, the last write was lost in 4 of 4 rebuilds, and the one before it in 0 of 4.
The failed run kept no log of etcd, but Patroni's errors ended after 5 s, so the rebuild itself had worked.

**Fix.** The tests write a second key before the fault. Their checks and limits are unchanged, but they no longer require the very last write to survive.

**Why the product is unchanged.** A survivor can lack any write that only the two lost members had, so no rebuild can promise the last ones. The election reads the positions from PostgreSQL itself.
Not tested: the lost write could be the epoch of an `accept-data-loss`, or a timeline's number, if two hosts lose their disks at that moment.

**Tests.** The three that call `commit_key` in `test_ledger_etcd_repair.py`.
