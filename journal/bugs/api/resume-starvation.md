# A tenant's quota starved its resumes

**Found by** the fault harness, and by the stress, control and clients testers, all models.

| Symptom | Cause | Fix |
|---|---|---|
| At `max_streams`, a resume got 429 for minutes while new requests completed | A free slot went to whoever asked first, and the resume obeyed its retry hint. The same held for the balance | A refused resume reserves a slot, or the balance, on all gateways (`WaitingResumes`). New requests cannot take that until it is admitted, or its retry is 3 s overdue |
| A lost connection blocked its own resume until the send timeout | It kept the tenant's last slot | A resume may exceed `max_streams`, up to twice, if its request holds a slot. It learns of a peer's slot in one sync |
| After many 429s, resumes waited 0.75 s in the orchestrator | The planner deferred every prompt of a flooding tenant | It defers no replay |

Exempting resumes from the quota was rejected: a tenant could start and drop any number of requests, and resume them all. So was admitting
any request whose record is `running`: that costs a query for each refusal, and includes the requests of a dead gateway, whose slots are
already reused. A reservation only takes from the tenant's own new requests, so its id needs no validation. A resume beyond the limit
ends its predecessor before it delivers, so the number of delivering streams stays within `max_streams`.

A repeated POST has no priority. Without a query, a gateway cannot tell its `Idempotency-Key` from a new one.

**Tests.** `WaitingResumesTest`, `PrefillPlannerTest.ReplayOfFloodingTenantIsNotDeferred`, and in `test_quotas.py`
`test_resume_precedes_new_requests_at_max_streams` and `test_unread_connection_does_not_block_its_own_resume`.

**Cost.** A resume that is not repeated leaves its slot unused for 3 s. Gateways of 0.6.0 ignore the new fields of the gossip.

## Two defects of that fix

The core tester and the clients tester, both models, found them.

**One refused resume blocked its tenant for 63 s with a full bucket.** The reservation lasted until the retry, although a refund or a higher rate
had ended the debt. It now ends when the bucket is full or the rate changes. That alone would starve a resume again: a client whose requests
end early fills the bucket with each refund. So a resume that returns to the same gateway, and is refused again, keeps its next reservation. A
hint of 1 s for resumes was rejected, because it exhausts a client's retries. So was admitting the overtaken resume in debt, which overdraws the
bucket by two requests. Test: `WaitingResumesTest.RefundLetsNewRequestsOvertakeAResumeOnce`.

**A lost connection still blocked its own resume, through the rate.** Its ungenerated output stayed charged. A resume is now compared with the
balance plus its request's unused calls, which the takeover refunds; peers report them beside the slot. Refunding at each pause would let a
tenant collect paused streams. Test: `WaitingResumesTest.UnusedCallsOfARequestAdmitOnlyItsOwnResume`. Cost: a hash lookup for each token.

## What remains

A resume and the connection that it replaces both run until the takeover, so `max_streams` is exact for requests, but connections can reach twice
that. Ending the earlier connection at the admission would let an invalid position or a 503 end a healthy stream, and refusing the resume is the
first bug again. The expected failure is `test_resume_and_its_earlier_connection_stay_within_max_streams`.

A connection with an `Idempotency-Key` outlives the takeover, because it still owes its client the whole response. If it is lost, it kept its slot
and its reserved calls until the send timeout (the gateway tester, a model). The takeover now refunds the calls. The slot stays: freeing it would let a
tenant collect unread connections and run them all at once, and ending the connection would fail a concurrent repeat that reads slowly. A gateway cannot tell a lost client from a paused one, so it cannot
free that slot without breaking either `max_streams` or the rule that a quota ends no stream. The expected
failure is `test_lost_connection_with_a_key_frees_its_slot_when_its_request_completes`.

That slot also refused a second resume for 51 s at `max_streams` = 1, if the first resume was lost too. Gateways now report each slot of a request, and a resume
whose request has two may bring the connections to three times the limit (`TwoLostConnectionsDoNotBlockTheNextResume`). Taking the slot from a stalled
connection until one is free again was rejected: a quota would then stall an admitted stream whose client had only paused.
