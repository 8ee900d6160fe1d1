# An expert host fell silent while it converted weights to huge pages

**Found by** `test_twenty_wake_cycles_leak_nothing`, on a VM with 55% steal time. The orchestrator lost its only host 12 times in two minutes, each after 1.5 s of silence, and a request failed.

**Cause.** Each of the 24 load threads called `madvise(MADV_COLLAPSE)` after each read. That holds the lock of the address space while it waits for other cores and copies 2 MiB. The event loop needs the same lock to commit or
release a block, and queued behind all of them. Beside busy loops, 30% of the samples of that thread were in this wait. Steal time itself was not reproduced.

**Fix.** One thread collapses an expert's pages, 1 s after its load. The rest of a pass then loads undisturbed, and a block that is released earlier is never collapsed.

Three cold requests to `standard` with an idle timeout of 0.3 s, on two cores with six busy loops, on a machine whose other load varied. Each row alternated with the unchanged program:

| | The event loop's time in `madvise`, s | Unchanged | Time of the requests, s | Unchanged |
|---|---|---|---|---|
| A mutex around the collapse, which blocks the load threads | 0.7, 1.2 | 3.5, 5.6 | 21, 30 | 13, 18 |
| One thread, at once | 0.9, 5.1 | 10.5, 2.7 | 5, 16 | 28, 14 |
| **One thread, after 1 s** | 3.2, 1.9 | 11.4 | 18, 10 | 42 |

The event loop still waits for the page faults of reads in progress, for up to 0.13 s at a time, against 0.43 s.

**Cost.** One more thread. Experts that share a huge page with a later load are in small pages for about a second.

**Test.** `test_one_thread_collapses_huge_pages`.
