# A leader that reached PostgreSQL but not the nodes kept its lease

Found by the control-plane tester, a model. Restarted nodes got no table beside a healthy standby, so every request failed. The stress
tester, a model, saw such a leader start every worker.

## Cause and fix

The lease depended only on the ledger. Each controller now writes the number of nodes that it reaches to `controller_reports` with
every claim. One that has had fewer than another running controller for 3 s releases the lease, and does not claim it while that lasts.

Two rules without a new table were rejected on paper. A leader cannot tell dead nodes from a partition, so resigning at a threshold
leaves the cluster without a leader just when many nodes have died. Letting nodes report a missing leader fails for a controller that
is cut off together with a gateway on its host: each side takes the lease from the other. Counts in one place give a total order.

## Tests and cost

`test_leader_resigns_for_a_standby_that_reaches_more_nodes` and `TheCandidateThatReachesMoreNodesLeadsWhileItRuns`. Each controller
commits twice per renewal instead of once. A controller of 0.6.0 reports no count, and does not resign.
