# A margin under overload

Release 0.5.0 replaced this mechanism; see [deadline-scheduler.md](deadline-scheduler.md).

## Problem

At 2× and 5× capacity, 2 to 16% of the admitted requests missed a latency limit, and in `fairness` small tenants were
sometimes refused. A log of every pass and decision, on 7 cores, showed these causes:

- The prefill rate moved between 143 and 41 cost units/s, and halved within a second. The host's speed changes, and
  prefill gets only what decoding leaves, which amplifies each change.
- The prefill queue held 1 to 1.7 s of work. 400 small tenants cause a 5× overload without building up leads, so the
  backlog limit did not apply to them, and long prompts filled the queue up to their deadlines.
- The prefill window shrinks by at most 9% per pass. 1.5 s after a slowdown it still claimed twice the real rate.
- The decode window shrinks only after late passes. It was 6.2 while a cost of 2.1 already took 45 ms.
- At a period of 47.5 ms, a stream of 50 tokens has 125 ms to spare.
- An orchestrator that joins is tried first, so its refusals always have an alternative and were not counted. It saw no
  overload for 5 s, and queued 3 s of prefill.

All limits were right for a burst, which touches them briefly. An overload stays at them.

## Method

Four clusters of 7 cores ran at once with one trace, for 20 + 50 s. The core sets differ in speed by up to 20%, so only
misses rank the variants, and goodput hardly does. A cell has late first tokens, mean-gap misses and goodput, for 500 to
1,100 admitted requests. Cells compare only within one round and column.

| Round | Variant | 80 requests/s, one expert host | 36 requests/s, two |
|---|---|---|---|
| 1 | 0.3.0 | 8, 12, 2,555 | 27, 47, 2,022 |
| | A: backlog limit for the excess; decode limit from a decaying minimum of the window | 18, 0, 2,978 | 0, 1, 2,002 |
| | A, and a period of 85% | 3, 1, 2,844 | 0, 2, 2,166 |
| | That, and a target pass time of 85% | 12, 0, 2,844 | 5, 0, 1,905 |
| 2 | A with half the backlog | 27, 0, 3,105 | 3, 5, 2,558 |
| | Always one decode cohort | 5, 13, 3,185 | 33, 64, 2,356 |
| | Always two | 7, 0, 3,049 | 7, 9, 2,307 |
| | A period of 85% (left: with one cohort) | 0, 1, 3,530 | 0, 1, 2,633 |
| 3 | A period of 85% | 2, 0, 3,266 | |
| | Of 80% | 0, 0, 3,798 | |
| | Split cohorts at 95% of the gap limit, not 80% | 48, 3, 2,675 | |
| | Excess from 30% to 60% of the capacity | 0, 2, 2,806 | |
| 4 | B: prefill predicted from the last passes; decode limit from 60 passes, at 70% | 0, 0, 2,981 | 0, 0, 2,283 |
| | At 80% | 0, 0, 3,340 | 3, 0, 2,246 |
| | At 80%, and a longer period while prefill is late (as at 70% and 90%) | 0, 1, 3,005 | 0, 0, 2,393 |
| | At 90% | 0, 0, 3,420 | 1, 3, 2,287 |
| 5 | B at 72%, period 83% | | 8, 2, 1,517 |
| | Early passes offset 50 ms of lateness before prefill pauses | | 0, 1, 1,653 |
| 6 | 0.3.0 | 22, 11, 2,370 | 16, 38, 2,064 |
| | **Excess by demand**, backlog limit 0.35 | 2, 0, 2,852 | 0, 4, 2,421 |
| | **0.25**; 0.3 was kept | 0, 1, 3,031 | 2, 5, 2,427 |
| | 0.25, decode limit at 80% | 2, 2, 3,014 | 0, 16, 2,663 |

The two parts of A, and of B, were not measured alone. A wrong guess: prefill collapsed at every split of the decode
cohort, so I blamed the split. Round 2 showed that slowdowns cause both.

## Who is in excess

Small tenants must be exempt from the margin, unless they cause the overload together. So a request is ranked, and is in
excess if the offered work up to its rank is much of the admitted work. In the admission simulation:

| Design | Small tenants admitted, beside weights 1 and 10 | Share of weight 10, over the ideal |
|---|---|---|
| 0.3.0 | 99.6% | 0.83 |
| Rank by relative lead (rounds 1 to 5; one seed) | 84% | 0.49 |
| Rank by the tenant's recent demand | 100% | 0.28 |
| **That, with the backlog limit only for tenants too small to build up a lead** | 99.6% | 0.83 |

The real `fairness` scenario had passed with the second row; only the simulation found its fault. Sharing by weight needs
a range of queue lengths in which one competitor is admitted and the other is not.

The refused fraction must fall within 10 s of an overload, but a 5 s average of 5× needs 23 s. It is now bounded by a
multiple of a 1 s average. Under a mild overload, small tenants got 96.7% with a factor of 4, 98.9% with 10 and 99.6% with 50.

Gateways send their own refused fraction with each request. In the 10 s after an orchestrator joined, 89.8% of the
admitted requests were good without it, and 100% with it and the final ranking; one run each.

## Between machines

A proxy delayed the expert host's traffic by 1 ms each way, with a gap limit of 120 ms, 6 cores and 40 requests/s. The
initial decode window was about four times the capacity, and late passes below a quarter of it are ignored.

| At the same time | Mean-gap misses, of admitted | Goodput |
|---|---|---|
| 0.3.0 | 219 of 526 | 1,735 |
| The margin | 299 of 579 | 1,492 |
| No lower bound on the limit while the mean pass is over 85% of its target; two clusters | 25 of 340, 23 of 368 | 1,611, 1,772 |
| A later pair: the margin | 322 of 545 | |
| No lower bound from then until the overload ends | 9 of 325 | |

Both rounds had 3 to 5% of steal time. The kept code has a bound of 1/16 of the window, below the loads of the last row.
With 14% of steal time, round trips alone exceeded the limit and every stream missed it. On a quiet host with 7 cores and
the margin alone, one run had mean gaps near 100 ms, and another missed with 66 of 733 against
48 of 676 for 0.3.0. Real machines were not tried.

## Cost

| | 0.3.0 | New |
|---|---|---|
| 28 cores, 140 requests/s, one pair: goodput; mean-gap misses | 15,709; 14 | 15,270; 3 |
| 14 AVX2 cores, 50 requests/s, alternated (8847e0d): goodput per core | 145, 169, 183 | 175, 176, 177 |
| The same with 140 closed-loop clients | 146, 155, 181 | 170, 180, 170 |
| 24 requests/s (f8b0c0f) | 142, 166, 173 | 148, 156, 167 |
| 10 requests/s, near the capacity: misses of 412 | 47, 0, 0 | 11, 0, 15 |

The new column includes the [gateway's core](refusal-cost.md#a-core-for-the-gateway). On that quiet host neither version
missed a limit under overload, so there the changes only cost, about 5%.
