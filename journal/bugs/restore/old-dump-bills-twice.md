# A dump older than the usage by second billed its running requests twice

**Found by** the tester of the last fixes, a model, in an unreleased fix.

**Symptom.** A request of a final period ran in a dump that was older than `--retention`. After the restore, its `completed` record was
`failed`, and the usage had 2 requests and 311,824 calls for 1 and 288,920.

**Cause.** The merge listed the adjusted creation times before it took over the ledger's resolution, so they were exact seconds, while every
later join rounded to 15 minutes. It kept the adjustment and dropped its record. No test advanced that resolution.

**Fix.** All times are rounded with the same bound.

**Test.** `test_an_adjusted_request_is_billed_once_without_its_usage_by_second`.
