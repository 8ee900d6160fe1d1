# A primary whose disk hung was never replaced

Found by the replication tester, a model. With the primary's file system frozen, no request succeeded in 75 s, and the status showed no fault.

## Cause and fix

Patroni and the monitor only read, so the lease was renewed. The monitor now writes one synchronous byte each second. After 15 polls without
a completed write, it stops PostgreSQL and deletes the leader key. It does so only while all other members are caught up, because otherwise
no successor could be elected. Requests succeeded again after 24 s (one run).

My first version used `pg_ctl stop --mode=immediate`. It passed its test and failed on a frozen ext4 volume, where the server kept
answering; the postmaster updates its PID file before it signals its children. The monitor now signals them itself, and the test also freezes the postmaster.

## Tests and cost

`test_a_primary_whose_disk_hangs_is_replaced`, which blocks the write with a FIFO, as it cannot assume a loop device. A stall of 15 s now
causes a failover, and usually a clone.
