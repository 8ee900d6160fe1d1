# A month's cap was not enforced after its end

**Found by** the billing tester, a model.

**Symptom.** Streams that crossed midnight, and resumes in the next hour, raised February's bill to 250 times its cap. March was refused
with `insufficient_quota` at a usage of 0.

**Cause.** `update_caps` counted the checkpoints of all running requests in the current month, but their settlements were posted in the month
of their creation, which nothing compared with the cap.

**Fix.** Checkpoints count in the month in which they will be posted, and the previous month is compared with the cap until it is final. Once
it has reached the cap, it is closed for that tenant (`capped_months`): what its requests add is an adjustment in the new month, under the new
month's cap.

**Rejected.** Refusing the old month's resumes needs a second flag in every gateway, and the tenant would repeat the work as new requests at a
higher price. Deciding in `bill_request` needs a lock for each tenant, which can deadlock with the row locks of a batch. Posting everything in
the month of its settlement would move the bills of tenants that are far from their cap.

**Tests.** `MonthEndTest`.

**Cost.** In the first hour of a month, the cap query runs twice.

The tester's script waits for the tenant to become active between its rounds. The resumes now reach the new month's cap, so it stops in its
second round. A copy that ends there instead found the old month's bill unchanged.
