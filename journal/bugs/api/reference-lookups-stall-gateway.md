# One tenant's item references stalled the others

**Found by** the clients tester, a model. The lookup of [interrupted answers](interrupted-stream-breaks-chat.md) introduced it.

**Symptom.** 500 connections sent `/v1/responses` bodies with four bare references each, to answers of 4,000 tokens. They got 400 for their
length, so no quota applied. Another tenant waited up to 2.2 s for a first token, and 5 of its 11 requests were refused.

**Cause.** Each answer was decoded on the event loop, outside the tenant's share of CPU time. The first of the two parses also counted as paid.

**Fix.** Decoding is a job of the [parser threads](../../design/gateway-fairness.md). It and the first parse are debts, so a flood is held, and makes no
further lookup meanwhile. The other tenant's longest wait was 0.08 s in two runs, with no refusal.

**Test.** `DecodesReferencedAnswerWithinTenantQueueShare`.

**Cost.** A valid request also owes that time.
