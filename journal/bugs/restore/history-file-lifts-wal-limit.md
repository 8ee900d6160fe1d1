# A history file lifted the limit on retained WAL

**Found by** the third operator tester, a model, in the unreleased fix for several repositories.

**Symptom.** With one of two repositories down, every member retained WAL without limit after a switchover, or after a base backup to the other.

**Cause.** The archive command discarded only segments. PostgreSQL offers its oldest file until that succeeds, and history files before all
others, so one `.history` or `.backup` file stopped the discarding.

**Fix.** Any file is discarded beyond the limit. A history file is first pushed once, since a healthy repository cannot have received it ahead.

**Test.** `test_a_history_file_does_not_lift_the_limit_on_retained_wal`.
