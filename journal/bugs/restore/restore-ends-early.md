# An unreadable WAL segment ended a restore early, with exit code 0

**Found by** the operator tester, a model: the restored ledger had 5 of 25 requests.

**Cause.** PostgreSQL takes any exit code of `restore_command` up to 125 for the end of the WAL, and promotes.

**Fix.** Without a target time, the replay must have read the last archived segment of its timeline, and ended at its end. With one,
PostgreSQL itself exits unless it sees a later commit. Only then is the directory renamed to `data`. An error names the last time
that the replay reached, in a form that `--time` accepts. Making pgBackRest's errors fatal would not cover a missing segment.

**Test.** `test_trials_and_failures_change_nothing_and_name_the_last_time`.

**Cost.** To restore up to a gap, the operator must pass its time.
