# Gateways of 0.7.0 were exempt from caps and revocations

**Found by** reviews of the grants and of the claim checks, by models. Both were known issues of 0.8.0.

**How it showed.** During an upgrade, such a gateway delivered 100,552 calls against a cap of 60,000, and one with a stalled tenant connection started requests for a revoked key.

**Cause.** `accept_requests` and `take_over_requests` skipped the access check and the grants for callers that could not read a refusal.

**Fix.** The exemptions are deleted, with the progress items of epoch 0 that only 0.7.0 sent. Programs of 0.7.0 refuse the current schema. Their spool files are still replayed. It costs the upgrade from 0.7.0 without 0.8.0.

**Tests.** `access_check_test.cc` and `grant_test.cc` now cover every caller; the three tests of the exemptions are deleted.
