# A primary that crashed in its first half second counted its promotion as failed

**Found by** an intermittent failure of `test_a_wal_receiver_that_misses_a_change_of_candidate_blocks_no_election`.

**How it showed.** The restarted member had the newest WAL, but handed it to another and yielded, which delayed the election by 21 s. Nothing was lost.

**Cause.** The record of a promotion's attempt was deleted only by the monitor's poll, every 0.5 s. A primary can confirm commits before that.

**Fix.** It is also deleted before a standby is admitted, and so before any commit is confirmed.

**Test.** That test, which kills the primary right after its first commits. No test forces the race.
