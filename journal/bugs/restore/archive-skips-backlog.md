# With two gateways, the archive skipped requests

**Found by** the billing tester, a model.

**Symptom.** After a stop of 50 minutes, 28,800 requests stayed in `requests` for 30 days.

**Cause.** The archive visits each request once, and leaves those that have a stream. A gateway took "another gateway has the maintenance lock"
for "no stream remains to be deleted".

**Fix.** The archive stays 5 minutes behind the oldest ended stream, whichever gateway runs it.

**Tests.** `BacklogOfAnotherGatewayIsNotSkipped`. The tester's script now fails for another reason: it waits 20 s, but archiving
[pauses for 15 minutes](../ledger/clock-step.md) after such a stop. A copy that only waits longer, for 920 s, found all 28,800 requests archived.

**What remains.** That delay. A start 50 minutes later looks exactly like a start with a wrong clock; the script even produces it with one. Archiving
needs the request's prompt and tokens deleted, so ending the pause would let a wrong clock delete resumable requests.
`KnownIssueArchivesAtOnceAfterADowntime` shows the delay, and that nothing is skipped.
