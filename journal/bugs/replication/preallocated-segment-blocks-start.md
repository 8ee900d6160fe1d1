# A preallocated WAL segment kept a member from starting

**Found by** the operator tester's script of random ledger faults, which a model wrote. A standby crashed soon after a promotion, while the
primary was cut off. It never started again, so the ledger had no primary.

**Cause.** The hook of [bugs/restore/unreached-timeline.md](../restore/unreached-timeline.md) runs `pg_waldump` on `pg_wal`. That program takes the segment
size from the first file that the directory lists. Here it was a segment of zeros that PostgreSQL had preallocated, so the hook failed at
every start. No release had the hook. The order of a directory is arbitrary, so earlier random runs had passed.

**Fix.** `pg_waldump` gets a directory of links to that timeline's written segments. Naming one segment instead would have
missed a first record that ends in the next one.

**Test.** `test_preallocated_segments_hide_no_record`. The fixed hook also accepts a copy of the member's data, and keeps its history file.
