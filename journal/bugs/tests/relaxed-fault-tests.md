# Four fault tests had been relaxed after they failed (three misses are open)

**Found by** a model that read the history. Three simulations had moved to lighter loads, and one bound had been widened.

The failing versions were never committed, and the journal names the rate of only one. So I ran the other two at 70 and 80 requests/s; ten workers
serve about 62. Seed 1:

| Test | Target | 70 requests/s | 80 requests/s | Now |
|---|---|---|---|---|
| A worker at half speed; 10 ms away | 90% of the goodput | 95%; 97% | **89%**; 93% | Expected failure at 80 |
| The fastest worker is cut off | 85% of the goodput; 99% of the admitted good | **82%; 96.2%** | 87%; **98.8%** | Expected failure at 70, which is closest to the original 81% |
| The fastest of 14 workers is lost | Stalls within 2 s; no other miss | **One refusal** | **2.4 s; 14 refusals** | Expected failure at its original 70 |
| A cell's change | 0.6% | | | Passes at 0.6% |

**Cause.** The fastest worker has more than a tenth of the capacity, and in an overload nobody has any to spare. At 70 requests/s, 13 survivors
are at their capacity before the replays arrive. I did not isolate why admitted requests miss around the partition.

**Not fixed.** The remedies are more capacity or earlier refusals, and [ten variants](../../design/replays-and-pacing.md) of the scheduler had already been
tried for the lost worker. No token or bill is wrong. Earlier refusals, with a headroom of 12% instead of 8%, fixed none of the three:
the slow worker left 87% of the goodput, and the partition 84%.

**Tests.** `CellsTest.KnownIssue*`, beside the tests at the lighter loads, with which they share their checks. Two misses are so narrow that
any change of the scheduler could hide them on one seed, so an issue counts as fixed only once three seeds pass.

Later changes to admission made the slow-worker test pass, but mainly by lowering its baseline: without any fault, 94.7% of the admitted requests were
good, against 99.5%. The test now also requires 99% there. The partition then kept 85% of the goodput, with 97.8% of the admitted good.

**Cost.** Six more simulations in the unit tests.
