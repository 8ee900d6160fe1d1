# A flood raised the other tenants' p99 time to first token (open)

**Found by** the scenarios `parser-flood` and `noisy-tenant`, with ratios of 1.11 and 1.19 against a limit of 1.10.

**Attempt.** Both figures came from few runs, so I first tried to reproduce them: 12 pairs of each at bb93eb7, with random seeds, each pair on 8 of
the 32 vCPUs of an otherwise unused machine.

| Case | Ratios | Geometric mean | Others' good requests |
|---|---|---|---|
| `parser-flood --select "too long"` | 0.65 to 1.64 | 1.07; 0.90 to 1.26 at 95% confidence | 99.5% to 100% |
| `noisy-tenant --rate 4`, full context | 0.53 to 2.11 | 1.06 | 47% to 90% |

The second row does not test the target. That rate overloaded these cores even without the flood, where 53% to 90% of all requests were good.

**Cause.** None is established. A pair's p99 rests on about four requests, and its ratio varies by about 30%, so one pair cannot resolve 10%. By reading,
the parser flood gets 0.5% of a core and 32 refusals per second, and no job of another tenant waits behind it.
[noisy-tenant.md](../../design/noisy-tenant.md) has the earlier analysis of full contexts.

**No fix, and no test.** A check of this ratio would pass or fail by chance, so it cannot be a strict expected failure. Resolving 5% needs about 100 pairs.
