# An accepted loss broke the members that still ran 0.6.0

**Found by** a model that read this release's changes.

**Symptom.** After an upgraded member accepted a loss, the monitors of 0.6.0 failed with `ValueError`, and the ledger did not become redundant.
The history file is inherited, so a rollback at any later time would have failed too.

**Cause.** The mark of a loss was a comment in the timeline's history file. 0.6.0 parses every nonempty line as an entry.

**Fix.** The mark is a run of empty lines, which PostgreSQL, Patroni and 0.6.0 skip.

**Rejected.** A mark in an entry's reason. PostgreSQL writes the new entry and archives the file at once, and timeline 1 has no earlier entry.

**Test.** `test_the_mark_of_a_loss_adds_no_line_that_an_old_observer_parses`.
