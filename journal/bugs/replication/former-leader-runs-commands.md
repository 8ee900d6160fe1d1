# A former leader started and stopped workers

Found by the control-plane and stress testers, both models. A leader that woke from a pause stopped a serving worker. One that was cut
off from everything started workers in a loop, which its successor stopped.

## Cause and fix

A leader led until it heard otherwise. Nodes drop a superseded leader's messages by their epoch, but a provider knows no epoch. The
lease now has a local deadline, 3 s after the last confirmed renewal was sent. Past it, or without any connected node, the leader treats
its workers as a standby does: it kills its commands and runs none. Tables still need only the epoch, so a leader keeps repairing the
placement while PostgreSQL is down.

## Tests and cost

`test_leader_runs_commands_only_while_its_lease_is_certain` and `AFrozenLeaderKnowsThatItsLeaseHasExpired`. No worker is replaced during
a ledger outage, in which gateways accept no request. A command that is already running continues while its controller is frozen.

## A regression

After 2 s without its network, a leader started the whole target count of workers (the core tester, a model). It had treated them as a standby does,
so all were `unknown`, and the first node that reconnected let it act again. The 3 s that a new process waits for its nodes now follow every period
in which a controller may not act. That also delays the first command after a failover by 3 s. Test: `StartsNoWorkerWhileNodesReconnectAfterAPartition`.

That was incomplete: the workers could return over 3 s after a gateway (the scheduler tester, a model). A controller that may not act now also gives a
lost worker its 10 s to reconnect. Test: `WaitsForWorkerThatWasLostWhileItCouldNotAct`.
