# Resumes of requests with `n` were lost, blocked, or exceeded `max_streams`

**Found by** the escrow tester, a model, and the last row by the request simulation.

| Symptom | Cause |
|---|---|
| With 3 free slots, a resume of `n: 4` followed every hint and ended in 410 | Only the first slot went through the admission. The check of the others neither restarted the window nor reserved anything |
| The request's own connection on another gateway blocked it for 60 s | That check did not ask the peers for the request's slots |
| 96 resumes on three gateways held 496 to 624 streams of 256 | It did not wait for the peers' reports either |
| A keyed repeat waited as told by the 429 for CPU time, and got 410 | Only the quota's 429 restarted the window |
| A repeat got a final 400 after `max_streams` was lowered below its `n` | The size was checked before the key was looked up |
| A resume generated 2 choices on the 1 slot of its unacknowledged response | Such a response took one slot again, and any slot of a request lets its resume exceed the limit |

**Fix.** A `QuotaReservation` holds all slots of a request. `DecideAdmission` is the one admission, for a POST and a resume. A resume's lookup takes one slot; if it
finds choices, the resume returns that slot and is admitted again as a whole. A waiting resume reserves, and gossips, its number of slots, so its retries are decided without a lookup.
Every error response passes `PrepareRetry`, which restarts the window if there is a retry hint. That now includes 503s.

**Rejected.** The number of choices in the request id: it would save the second admission, but ids of 0.8.0 need that anyway.

**A wrong guess.** I first gave a refused keyed POST no reservation, because only a query tells it from a new request. The tester of this change, a model, showed a repeat of `n: 4` that got 68 429s while 183 newer
requests were served. A keyed POST that lacks some of several slots is now looked up, unless its tenant floods, and a repeat reserves them under the hash of its key.

**Cost.** A resume with choices may wait for one more sync of the gateways, at most 50 ms. A keyed POST that gets 503 adds an item to the batch of window restarts. Gateways of 0.8.0 reserve one slot for a peer's resume.

**Tests.** `RequestAdmissionTest`, `KeepsTheSlotsOfAllChoicesOnAllGateways`, `test_resume_of_choices_outlasts_a_lack_of_some_slots`, `test_repeat_outlasts_a_debt_of_cpu_time` and
`test_earlier_connection_on_another_gateway_does_not_block_the_resume`.
