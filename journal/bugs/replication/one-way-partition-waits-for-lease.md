# The standbys waited for the whole lease of a primary that could not connect to them

**Found by** the member tester, a model.

**How it showed.** With an egress rule that dropped the primary's own connections to its peers, no request succeeded for 22 s. A partition in both directions takes 3 s.

**Cause.** The fence needs the primary's connections, and the takeover tested only the opposite direction. The primary confirmed nothing, but answered every probe.

**Fix.** A primary is also lost once it has admitted no standby, and its leader key has not changed, for 2 s. The standby must have read that key from a quorum throughout.
Without that condition, the end of an etcd outage would race a takeover against the primary's readmissions.

Only the detection changes. The models of the election and of the fence already let a takeover begin at any time, with the old primary running.

**Tests.** `test_a_standby_takes_over_from_a_primary_that_cannot_open_connections` and `SilenceDetectorTest.AnsweringPrimaryIsLostOnlyWithoutAdmissionsAndRenewals`.
