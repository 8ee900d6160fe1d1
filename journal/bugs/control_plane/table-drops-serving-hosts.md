# A table removed expert hosts that were serving

Found by the control-plane tester, a model. Every request failed 10 minutes after a controller lost its link to the expert hosts, or at
once if it had restarted during a partition.

## Causes and fixes

- Removal counted only this controller's connection. It now counts from the last time that an orchestrator reported the host as
  reachable or, on a standby, that the leader's table listed it as active.
- A new leader adopted tables for 2 s, even if no node had connected. That time now starts with the first orchestrator.

## Tests and cost

`test_controller_that_restarts_in_a_partition_continues_the_table`, and three tests in `control_plane_test.cc`. No cost is known.
