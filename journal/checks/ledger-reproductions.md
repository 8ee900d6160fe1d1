# The ledger's earlier bugs, run again on d7a6e5e

Model testers wrote a script for each bug that they found in the ledger of 0.6.0. Each ran once, with up to five deployments at a time on
four cores of a busy machine, so timing was much worse than usual. None was run on 0.7.0 for comparison; its results are the recorded ones.

| Scripts | Result |
|---|---|
| replication/01 to 09; failover/01, 02, 06, 07, 09 and 11 | Pass |
| replication/10: `max_connections` cannot be lowered | Passes; recorded as failing on 0.7.0 |
| replication/11 and failover/10 | Their inventories lack the new required `repo1-cipher-type`. Copies with `"none"` and the same expectations pass |
| failover/kb17: a standby reconnects only after its backlog | Fails (9.0 s), as on 0.7.0 |
| replication/12: a standby with packet loss demotes the primary | **Fails**, and is recorded as passing on 0.7.0. In trial 21 the primary demoted itself, and no request succeeded for 25 s |
| failover/03, 04, 05 and 08, which restore a backup | Not part of this run |

**Open.** replication/12 is a race, and its failure is not diagnosed. It may be a regression, a remainder of the old bug or a result of the
CPU load. Alternated runs of both releases on idle cores would distinguish them.
