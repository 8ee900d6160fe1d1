# A primary with a full or slow disk was never replaced

Found by the member tester, a model. With a full disk, every accept failed for all 75 s of the run, while `/health` answered 200. With each write stalled for 5 s, 192 of 200 requests got 503.

## Cause and fix

The disk probe counted a failed write as completed, on the assumption that PostgreSQL then stops. That holds only for WAL. The probe also overwrote one allocated byte, and any
write within 15 s reset its count.

It now creates and syncs a new file, and fails after an error, after 3 s, or with less than 48 MiB of free space. The existing rule then replaces the primary after 15 s, provided
that a standby passes its own probe. Allocating the 48 MiB would be a stricter proof, but could take the last space from PostgreSQL, and costs a tmpfs that much memory traffic each second.

## Tests and cost

`test_a_primary_with_a_full_disk_is_replaced`, and the faults `full_disk` and `slow_disk`. With the same fault, requests succeed again after 18 s. With stalls of 5 s, a standby leads after 17 s.
Each probe costs a journal commit of the file system. A primary with under 48 MiB is replaced although it could still commit for a while.
