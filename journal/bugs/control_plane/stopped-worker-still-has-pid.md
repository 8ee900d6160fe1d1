# A test counted the processes of stopped workers too early

Found by a model that read the tests. `test_workers_follow_the_demand_through_a_controller_failover` asserted that the pids of stopped
workers were gone. A worker is `stopped` when its sockets close, but its pids exist until `up` has reaped them.

A first repair waited up to 300 s for the pids, which would have passed a controller that reports `stopped` too early. The test again
asserts without a wait, and reads `PF_EXITING`, which Linux sets before it closes a process's files.
It then requires the pids to be gone within 30 s, so a process that is never reaped fails it too.
