# Listings were not newest first within a second

**Found by** the billing tester, a model.

**Symptom.** A response, a completion and a chat of one second were listed oldest first.

**Cause.** The order was `(created_time, id)`, and the time in an id follows the endpoint's prefix.

**Fix.** The order and the cursor skip the prefix. That is a new function, because gateways of 0.6.0 sort each page again by the whole id, and
would skip rows during an upgrade.

**Tests.** `ListingsAreNewestFirstWithinASecond`, `PageReadsFewOfManyRecentRequests`.

**Cost.** A page reads and sorts all of the tenant's requests in each second that it touches.
