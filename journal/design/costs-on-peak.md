# What the root-cause designs cost on `peak`

Each design's commit was alternated three times with its parent, on an otherwise idle 32-core AMD EPYC VM (a new one for each row).

```sh
taskset -c 0-27 moeserve up --data-dir data --preset tiny --tenants 400 --gateways 2 &
moeserve bench --cluster data/cluster.json --cores 28-31 --workload peak --rate 30 --warm-up 5 --duration 30 --seed 7 --verify-fraction 0.01
```

These designs change only gateways and the ledger, so the figure is their CPU time, in µs per output token. `tiny` allows a higher rate than `standard`,
with the same requests. Every run was 100% good, with no violated check. Two VMs differed by 8% on one commit, so compare only within a row.

| Design | Commit | Before | After | Median | p99 first token before, ms | After |
|---|---|---|---|---|---|---|
| [Ownership](request-ownership.md) | 3589740 | 51.6, 52.0, 51.8 | 56.7, 53.9, 51.3 | +4% | 74, 69, 72 | 77, 73, 69 |
| [Checks in the claim](claim-checks.md) | dd8befb | 65.4, 58.0, 57.5 | 61.4, 62.0, 59.6 | +6% | 78, 74, 72 | 79, 72, 79 |
| [Delivery map](delivery-map.md), for streams | 7930d45 | 55.1, 54.5, 52.6 | 56.7, 53.5, 54.9 | +1% | 69, 73, 68 | 70, 71, 70 |
| [Escrow](escrow.md), with all 400 tenants capped | f1cb555 | 62.6, 62.8, 57.8 | 59.5, 63.5, 58.7 | −5% | 72, 73, 70 | 67, 76, 71 |
| [Restores](restore-union.md) | 26835be | 60.0, 59.7, 60.2 | 60.5, 58.1, 57.8 | −3% | 73, 70, 77 | 80, 77, 77 |
| [Evidence through orchestrators](delivery-evidence.md) | 26878b2 | 54.4, 56.0, 58.1 | 58.2, 55.4, 55.9 | 0% | 74, 69, 73 | 71, 73, 71 |

The ranges overlap in every row. Two effects show in PostgreSQL's part alone. The checks in the claim raised it from 18.9, 17.2 and 16.6 to 19.4, 19.1
and 18.5; the identity check in each transaction is the probable cause. Escrow raised it from 20.3, 20.2 and 18.6 to 21.8, 22.4 and 21.1.
