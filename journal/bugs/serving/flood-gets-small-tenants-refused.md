# A flood without a quota got small tenants' requests refused

**Found by** a tester of the move policy, a model: on two workers of two cores, a quarter to a third of the small tenants' requests got 503 while one tenant sent 60 a second. 0.8.0 did the same.

**Cause.** A prompt expires at its latest safe start. On a small, busy worker that is often earlier than the next launch. The fair queue would have chosen it first, but it was gone by then, and the flood always had a newer prompt.

**Fix.** An orchestrator counts its last 64 offered prompts by tenant. If large tenants offer two thirds of those tokens in an overload, another tenant's prompt expires only 0.1 s before its deadline, provided that its tenant is below its share.
Most are still on time, since the latest start includes margins. Counting refusals would not do: fair queueing refuses the largest tenants in any overload, so the rule would always apply.
A large tenant must also have a quarter of its gateway's requests. Without that, routing's concentration of ordinary tenants looked like a flood, and up to 1.1% of the admitted requests of an overload were late.

Simulated, with 126 requests of ten small tenants:

| Workers × cores, and speed | Refused before | Refused; good now | The flood's good requests, before and now |
|---|---|---|---|
| 2 × 2, 0.4 | 43 | 0; 121 | 239, 215 |
| 2 × 2, 0.6 | 12 | 0; 126 | 419, 410 |
| 2 × 2, 1 | 9 | 0; 126 | 828, 823 |
| 4 × 4, 0.6 | 12 | 0; 126 | 1,675, 1,704 |

**Not kept.** Letting those prompts exceed the prefill window shortened their median first token by 0.1 s, but made three late on the slowest workers.

**Cost.** Such a request can be served late, or refused later than before. A first version waited past the deadline, which `EveryWaitEndsByItsDeadline` forbids; the table is of that version.

**What remains.** One run of the first case, on heavily loaded cores, still refused 7 of 56 small requests, against 13 to 21 before. Where round trips and two cores barely meet the gap limit, the flood's prefill makes a quarter of short streams miss their mean gap, as before.

**Tests.** `SchedulingTest.FloodBetweenSmallWorkersGetsNoOtherTenantRefused`; `FloodDetectorTest`.
