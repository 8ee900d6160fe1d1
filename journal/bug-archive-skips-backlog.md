# With two gateways, the archive skipped requests

**Found by** the billing tester, a model.

**Symptom.** After a stop of 50 minutes, 28,800 requests stayed in `requests` for 30 days.

**Cause.** The archive visits each request once, and leaves those that have a stream. A gateway took "another gateway has the maintenance lock"
for "no stream remains to be deleted".

**Fix.** The archive stays 5 minutes behind the oldest ended stream, whichever gateway runs it.

**Tests.** `BacklogOfAnotherGatewayIsNotSkipped`.
