# A starting gateway gave each tenant a full bucket

**Known from** [the quota shares](../../design/quota-shares.md). A tenant in debt was admitted again by any gateway that had just started.

**Cause.** Reports carry changes, and a new connection got only the stream counts.

**Fix.** Its first message also has each balance that is below a full bucket, and the receiver keeps the lower one. That also merges the debts of a partition.
The balances leave out the calls that are reserved but unused, since the receiver charges those as they are used.

**Tests.** `test_restarted_gateway_has_the_debt_of_its_peers` and `StartingGatewayChargesEachCallOfAPeerOnce`.

**Cost.** One pass over the tenants for each new peer connection. A gateway without peers still starts with full buckets, and one that has not heard them yet has 1/G of each.
