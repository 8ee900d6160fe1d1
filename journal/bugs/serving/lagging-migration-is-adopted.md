# A drain adopted a migration that was far behind

**Found by** a tester of moves, a model. An orchestrator was slow for 0.5 s, which started an urgent migration of a prompt of 3,400 tokens. It recovered, and got SIGTERM about 1.5 s later.
With other prompts arriving, the stream stalled for 3.5 to 6.2 s, against 0.3 to 0.5 s in 0.8.0.

**Cause.** [Adoption](stall-during-migration-replays-twice.md) ignored the lag, and whether the source could send its pages. The source had run about 100 tokens ahead, and the adopted session decoded them again, mostly at the pace of a stream.

**Fix.** A stream whose pages can be fetched adopts nothing, and neither does one whose migration is over 20 tokens behind. The gap is now 0.16, 0.17 and 0.38 s.

**Cost.** After a crash, a migration that is further behind loses its prefill, as in 0.8.0, even if a slow model would have caught up sooner. With SIGKILL the gap was 4.3 s in one run on a busy machine, and 3.2 s in one of the tester's before the fix.

**Tests.** `LongMigrationTest`.
