# A killed monitor was never restarted

Found by the replication tester, a model. After SIGKILL to a standby's monitor, the member stayed `restarted`, and the next failover was refused.

## Cause and fix

The monitor is Patroni's child, and stopped its parent only from its own exception handler. It now holds the write end of a pipe whose
read end Patroni inherits, with `O_ASYNC` and `F_SETSIG`. The kernel sends Patroni SIGTERM however the monitor ends, and the service
manager restarts both. A supervising parent would have changed which process is the unit's main one.

## Tests and cost

`test_a_killed_monitor_is_restarted`. The death of the primary's monitor causes a failover of a few seconds.
