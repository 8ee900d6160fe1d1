# A standby with no free block blocks a failover

Found by the second member tester, a model. **Open.** With one standby's disk at 0 bytes and the primary cut off, there was no primary for all 70 s. Nothing is lost.

## Cause

Without the primary, an election needs both standbys. To follow the other, a standby rewrites `postgresql.conf`. To send its WAL, it needs a slot, and its hook first runs `ALTER SYSTEM`. Even a new session can need a block.

## Attempt

The [handover](failed-promotions-block-election.md) elects the other standby if the full one has some room, as with 12 MiB, but not with none. Even then, commits wait until a second member can write WAL,
so no election can end this outage without the primary or free space. A reserve file that the monitor deletes at a fault was not tried.

## Test

`test_a_standby_with_a_full_disk_does_not_block_a_failover`, an expected failure.
