# A copy of a running gateway's spool released its grants

**Found by** the operator tester, a model: 3,131,104 and 3,334,816 calls against a cap of 3,000,000.

**Cause.** A copy has no `flock`, so its writer counted as exited, and the replay emptied that lease's grants. The owner kept
delivering, and the ledger granted the same calls again.

**Fix.** Maintenance empties the grants of a replayed lease once it has missed 3 s of renewals, unless it was renewed for a whole lease
duration after the replay. That margin is for a killed gateway's last renewal, which a relay or a retransmission can deliver late. The
same case now bills 3,000,064 calls, which is within one delivery.

The first version waited for the lease's expiry, which takes up to 14 s. The fault harness allows a stream near its cap 10 s.

**Cost.** A killed gateway's reservations end up to 5 s after its last renewal, even if the replay is earlier.

**What remains**, by the code. A running gateway that is cut off from the ledger within 12 s of such a replay looks exited.
`usage_is_final` also trusts the replay until the next renewal, a second later.

**Test.** `GrantTest.ReplayReleasesGrantsOnlyIfTheRenewalsEndedWithIt`.
