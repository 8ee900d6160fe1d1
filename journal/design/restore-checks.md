# A restore that proves its result

## Problem

Three restores of 0.8.0 exited with 0 and had dropped data: on a full disk, at a target before an upgrade, and with two dumps in one order.
Each had its own cause, and nothing would have noticed a fourth. [The union](restore-union.md) was also not commutative: settings came from
the backup, outputs from the ledger, and deletions followed a one-sided rule.

## Design

- **Every rule is a maximum.** Settings have versions, outputs are prefixes of each other, and undone accepts leave a record. Only the owners of running
  requests, and the clock, come from the ledger.
- **`union_check.sql` compares the result with both inputs** before the commit. It calls no function of the union, finds tenants by name where the union
  renumbers them, and sums usage by the quarter of an hour of creation. No flag waives it. It reads the backup's archive only from the earlier final time on,
  since a point-in-time restore may hold billions of requests, and the union changes older ones only if the ledger has them.
- **`test_restore_orders.py`** restores three dumps of a seeded history with a loss in all six orders, by either method, after a failure at each step.
  The results must equal each other and a model. `test_restore_check.py` injects eight defects, and each must be refused.

## Bounds for usage without records

Only one history bills a quarter of an hour without `retained_bills`: the one that was live then. Each copy has a prefix of it, and the retained bills of some branches.
So the exact usage is that of the copy with the longer prefix, plus what it lacks of the branches. Which copy that is, is unknown, so both get two bounds:

| Bound | The copy's usage, plus |
|---|---|
| Lower | What it lacks of the requests that it has as running, and of those that were accepted after a restore that it has missed |
| Upper | Also all that the other copy's branches have added to older requests |

The union bills the largest lower bound, and reports the distance to the largest upper one.

| Other option | Verdict |
|---|---|
| A sum for each incarnation | Two branches that both continue a request bill its common tokens twice |
| Retain all bills of a dump at its restore | Up to 90 days of requests for good, and still not those that had expired |
| Refuse if the bounds differ | The only way on would be to restore nothing, which bills even less |

## Wrong guesses

The exact model found both with its first seed.

- The upper bound first counted a retained bill in full, and so named periods without any loss. `base_tokens` now has the part that precedes the branch.
- I took a copy's sum for complete. It lacks the checkpoints of its own running requests, which the union bills: 956 of 23,924 calls were missing.

## Cost

A dump with 10,000 tenants and 100,000 requests, restored over a ledger with 200,000, none of them final. Alternated, on overloaded cores:
18.4 and 15.3 s with 0.8.0, and 19.7 and 20.2 s now.
