# A host with a memory budget needs more than 30 MiB beside its weights (open)

**Found by** the project's own test, which twice missed its 32 MiB by 8 kB. A later review, by a model, reported up to 91 MiB.

**Cause.** The weights stay within the budget, but the documented overhead was measured with short prompts. It also has the unanswered calls,
each running batch's replies and expert outputs, which are five times its input, and each thread's scratch memory. Peak overhead on `standard`
with a budget of 100 MiB, of which the idle process is 20 MiB, one run each:

| Threads | Prompts | Overhead, MiB | With merged batches of 256 rows, not 4,096 |
|---|---|---|---|
| 4 | 4 × 300 tokens | 23 | |
| 32 | 4 × 300 | 31 | 30 |
| 4 | 8 × 2,000 | 40 | 33 |
| 32 | 8 × 2,000 | 54 | 49 |

I did not reproduce 91 MiB, and did not measure `large`.

| Option | Result |
|---|---|
| Smaller batches | Built, and dropped: 32 threads still need 49 MiB, and smaller batches read the weights more often |
| One heap arena, with `MALLOC_ARENA_MAX=1` | 47 and 51 MiB in a pair of runs with and without it; both miss 32 MiB |
| Subtracting the working memory from the budget | Not built. A budget that holds a host's layers today would then reload them for every token |
| Refusing calls beyond a few MiB | Not built. `--queue-memory` does that already, and it [slows warm calls](../../../docs/scenarios.md) |

**Test.** `test_long_prompts_stay_within_the_overhead_of_a_memory_budget` is expected to fail.
