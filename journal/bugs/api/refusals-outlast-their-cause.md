# Refusals outlasted the cold start, burst or slow network that caused them

**Found by** the stress tester and the core tester, both models.

| Symptom | Cause | Fix |
|---|---|---|
| After six cold starts under bursts, 80% of a light load got 503 for 4 minutes | The quantile of prefill errors included waits for block loads, and fell by only 0.5 ms per admitted prompt | Errors are measured on a clock that stops during load waits of 100 ms or more. Every 5 s the quantile is capped by the largest recent error or 250 ms, and by its initial value if there was no prefill |
| After one burst and any idle time, a late prompt beside one stream got 503 | Only admissions ended an overload, and the refusals that it caused renewed it | It ends after 5 to 10 s without a refusal. Refusals that only the overload causes do not count |
| After round trips rose to 2.5 ms, most requests got 503 for a minute | The least network time rises over 384 passes, so that a load is not taken for distance | It is set to the mean once refusals have left a small load that still is not feasible |

**Still open.** If round trips take just under the gap limit, few streams fit, or none does. Most requests then get 503, and the others can miss the
limit anyway. In the simulation that range is 1.0 to 1.4 ms of added round trip.

I relaxed the limit once the network took 85% of it and a pass of one row exceeded it. That narrowed the range: on real processes none were
refused at 1.35 and 1.5 ms, but still 72% at 1.2 ms. It was reverted, because it harmed a plain overload of ten simulated shared VMs:
94.7 and 90.1% of the admitted requests were good with two seeds, against 99.5% with both. A limit that rises with the network time has the same
risk, since load lengthens round trips.

A later attempt raised the small load that is always admitted from one full context to four. At 1.1 ms, 8 of 250 requests were still refused, and 189
missed the mean gap. That replaces refusals with late streams, so it was dropped.

**Cost** of these fixes and those for waiting prompts and replays: none measurable. On 8 idle EPYC cores, `peak` at 18 requests/s, about twice the capacity,
had a goodput per core of 204, 187 and 211 before, and 198, 211 and 188 after, in alternated runs.

**Wrong attempts.**

- The least network time was first reset only at a small load. Admission keeps the load one stream above that, so it rarely happened:
  85 of 100 requests were still refused at 2.4 ms.
- The quantile was first capped by the largest error of the last 5 s, and then by twice that. Errors come in bursts, so this took
  margin from a steady overload: 98.6% of the admitted requests were good at five times the capacity, against 99.2%.
  That difference is within the noise, though. With four other seeds of the event queue, the old code had 98.5 to 99.4%, and failed
  `ClusterKeepsGoodputUnderOverload` with three of them.
- A timer of its own for the expiry changed every simulated run, by its CPU time alone. It now shares the memory check's timer, so
  runs that meet none of these conditions can be compared exactly with the old code.

**Tests.** In `liveness_test.cc`: `ColdStartsUnderBurstsLeaveNoTrace`, `IdleClusterAdmitsWhatANewOneDoes` (11 of 12 seeds failed before) and
`RoundTripTest` (all failed before). `LightLoadIsRefusedIfRoundTripsLeaveLittleOfTheGapLimit` expects the open failure.
