# The scenario `stalling-host` completes only some of its requests

**Found by** the benchmarks of 0.8.0: 31 of 64 requests completed in one of two runs, and the other endings were not recorded.

**Repeats,** with three server cores of a busy machine:

| Seed | Completed | Median gap, ms | 0.8.0: completed; median gap |
|---|---|---|---|
| 82000 | 54 | 48 | |
| 82001 | 30 | 39 | 30; 35 |
| 82002 | 58 | 48 | 39; 37 |
| 82003 | 64 | 47 | |
| 82004 | 64, all with a late first token | 119 | |

**Cause.** From seed 82001 on, the report was kept. Every request that did not complete got 503 at its admission: `another stream would miss the gap limit`. Every admitted request completed, and no check of tokens or bills failed.
The scenario starts 64 streams within a second whatever the machine's capacity, and here that many take about the whole limit of 50 ms. So the count depends on the pass times of that second, and no request is lost.

**Not changed.** The refusals are the documented admission control, though 30 streams left more than its headroom. The scenario keeps its target. `--json` shows the endings in `misses` and `errors`.
