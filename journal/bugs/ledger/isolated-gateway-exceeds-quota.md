# An isolated gateway keeps a share that its peers use too (open)

**Known from** [the quota shares](../../design/quota-shares.md). The tenant gets 1/G more than its quota.

**Cause.** A gateway without peer connections counts as dead unless the controller lists it as active.

**Attempt.** `PeerMesh::CountLivePeers` counted every member of the table. The test below then kept the quota, but the share of a gateway that had
really exited stayed unused: `test_whole_quota_returns_after_a_fault[crash]` and `test_drained_gateway_leaves_no_share_unused` timed out. So it was not kept.

**Not built.** A share that follows the gateway's ledger lease. Leases name neither their cluster nor their address, and outlast an exit by 12 s.

**Test.** `test_separated_gateway_that_drains_keeps_its_share`, an expected failure.
