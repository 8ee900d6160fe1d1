# Two simulation tests passed by chance

**Found by** the fixer of [a routing bug](../serving/next-turn-misses-partial-page.md), a model. A few more bytes in reports made both fail, because the cluster did better.

| Test | Cause | Change |
|---|---|---|
| `ClusterKeepsGoodputUnderOverload` | It required a request to miss at 21.6 requests/s, to prove an overload. The cluster serves about 27. Five of 650 had missed, and now none | That run keeps its other checks. A further run at 27 requests/s has all of them, and refuses 9% |
| `KnownIssueAdmittedRequestsAreGoodDuringAnOverload` | Its network was faster than that of the measured miss. One seed had 98.9% against 99%; now three had 99.3 to 99.8% | The mean round trip is 2.9 ms, as measured. Three seeds have 96, 67 and 78%. At 20 requests/s, two have 99.1 and 100% |

A second model checked both changes, and kept the second test's original workload as a passing test:
`AdmittedRequestsAreGoodInAnOverloadWithShortRoundTrips`.

**A wrong attempt.** With round trips of 4.9 ms no request was good: 24 of them take the whole gap limit, so no fix could have passed.

**Still marginal.** At 90 requests/s, the first test has 99.01% against 99%. A change to scheduling or messages can fail it.
An unchanged commit does not fail by chance: both tests printed the same figures in four processes, one without address randomization and one with
glibc's FMA and AVX functions disabled. The simulation overrides the CPU's nominal speed, and the sanitizer builds skip these tests.
