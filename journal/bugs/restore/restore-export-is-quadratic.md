# Many adjustments made a point-in-time restore quadratic

**Found by** the ledger tester, a model, in the unreleased fix that keeps final periods.

**Symptom.** With 360,000 recent adjustments and 200,000 older requests, `restore-backup --time` had not ended after 120 s. Without them it took 37 s.

**Cause.** PostgreSQL hashes an `IN` subquery under `OR` only while it fits in memory. Beyond that, it scanned all adjustments for each request.

**Fix.** The adjusted seconds go into an indexed temporary table first.

**Test.** `test_the_export_is_not_quadratic_in_the_adjustments`.
