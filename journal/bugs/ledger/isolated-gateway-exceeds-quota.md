# An isolated gateway kept a share that its peers used too, and a crashed one left its share unused

**Known from** [the quota shares](../../design/quota-shares.md). In the first case the tenant got 1/G more than its quota. In the second, a tester, a model, saw 56 429s within the quota
in four kills, and without a controller the share never returned.

**Cause.** A gateway without peer connections counted as alive exactly if the controller listed it as active.

**Failed attempt.** Counting every member of the table kept the quota, but left the share of an exited gateway unused.

**Fix.** A lease has its gateway's peer address, and a disconnected peer counts while it has a lease (`LivePeerCounter`). A lease outlasts an exit by 12 s, so it counts only while its connection has a
session and its last renewal is under 3 s old. The table still decides until the ledger has answered, and for gateways of 0.8.0.

**Rejected.** Sending the lease id to the peers needs no column, but takes a gateway that restarts during a partition for dead.

**Tests.** `test_separated_gateway_that_drains_keeps_its_share`, `test_share_of_a_crashed_gateway_returns_without_a_controller` and `PeerLeaseEndsWithItsProcessOrItsRenewals`.

**Cost.** While a peer is disconnected, each gateway reads the leases twice a second, and 20 times in the first half second. A gateway that reaches neither its peers nor the ledger loses its share;
it admits nothing, but its running streams are not counted.
