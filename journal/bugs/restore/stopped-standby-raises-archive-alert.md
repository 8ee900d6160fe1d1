# A stopped standby reported failing archiving

**Found by** an operator tester, a model, by reading. It was shown only in a unit test.

**Cause.** The delay is the age of the oldest `.ready` file. A member that clones keeps its old ones, and nothing releases them while PostgreSQL is stopped.

**Fix.** Only a member whose server runs reports a delay.

**Test.** `test_a_stopped_server_reports_no_archive_delay`.
