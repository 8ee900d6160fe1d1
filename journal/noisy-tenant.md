# A tenant far over its quota

## The problem

One run of `noisy-tenant` with ordinary requests raised the other tenants' p99 time to first token by
1.36× and their p99 gap by 1.16×, against limits of 1.10×. Two equal baselines had once differed by
1.7×, so I expected noise. That was wrong.

## Method

The p99 of a 60 s run rests on about five long prompts. The scenario now runs four pairs in the order
A B B A, with one trace for the other tenants in each pair, and pools them. The runs in the table are from one
8-vCPU VM, at `--rate 16`, with under 4 s of steal time per pair or 18 s for all four.

| Others' p99 first token, at quota → flooding (ms) | Trace 1 | Trace 2 | Trace 3 | Trace 4 |
|---|---|---|---|---|
| Earliest deadline first (23c4551) | 758 → 1,028; 1.36× | 733 → 1,466; 2.00× | 520 → 745; 1.43× | Not run |
| The flooding tenant's prompts last | 598 → 778; 1.30× | 815 → 1,090; 1.34× | 469 → 524; 1.12× | 483 → 569; 1.18× |

The p99 gap ratios were 1.01, 1.15 and 1.06 in the first row, and 1.03, 1.05, 1.02 and 1.05 in the
second. The rows ran one after the other, and the second also has faster kernels, so only the ratios
are comparable. Pooled, the second row is 1.31×: **still a miss**.

On ab9ab52, one pair with full contexts gave 1.20×, also a miss; at its quota that tenant received only
58%. Two pairs with short requests gave 0.81× and 0.67×, with 28 and 11 s of steal time. There the baseline
already receives 94% to 100% of its quota and the flood causes 3,500 refusals/s, which points to the
extra work, not the refusals, as the cause.

Eight more pairs before the change, on AVX2 cores that served only 3.5 requests/s, gave 0.57× to 1.26×.
Their 40 s windows had about 80 requests each, so they show nothing.

## Causes

| Cause | Evidence | Action |
|---|---|---|
| The flooding tenant does more work | At its quota, its bursty arrivals overflow a bucket of 2 s, and it receives 76% to 83%. Flooding, it receives 100%. That is 2% of the capacity, and 2% to 5% more output tokens | None. It must receive 90%, and a larger bucket would only make the baseline worse |
| Its short prompts overtake long ones | The p99 consists of long prompts, which have late deadlines | After ten 429s per admitted request, its requests get the latest deadline. The cost is its own: 5 of about 390 first tokens were late |
| Refusals take gateway time | 0.06 → 0.12 cores for 160 refusals/s, each on a new connection, on cores that the cluster shares. No body is parsed | None |
| Tokenizing before the quota check | Does not happen | |

A tenant at its quota gets one 429 per two to four admitted requests, and a client with two retries cannot
reach ten, so neither is deferred.

## Open

The remaining rise was not split between the extra work and the refusals; a flood at 3× the quota would
do that. Decoding is urgent, and at this load it runs at a median gap of 30 to 37 ms although 47 ms is
allowed, so a long prompt gets only what is left. Pacing decoding as soon as a long prompt waits, instead
of over a second, might make the p99 less sensitive to load. It was not tried.
