# Two rolled-back disks lost the last commits unnoticed

Known from [the earlier fix](two-rolled-back-copies.md), which left an expected failure. The position in etcd is up to a second old, so the ledger served on without the newer commits.

## Fix

Each gateway remembers its latest commit, and treats a primary that lacks it as an outage; see [the design](../../design/commit-watermark.md). The commits are still lost, but no longer silently.

## Tests and cost

`test_two_old_disks_are_noticed_before_the_position_reaches_etcd` and `commit_watermark_test.cc`. The first used to expect that the members refuse the election, which they have no evidence for. It now
expects 503 from the gateway, and the reason in its log. Each new connection to a replicated ledger runs two more queries.
