# A diverged standby reported a timeline that it had not replayed

Found by the failover tester, a model. A standby restarted before its rewind, was shown as healthy, won the next election and
aborted with `invalid magic number`. The replication tester, a model, saw the other outcome of that restart: `requested
timeline 2 does not contain minimum recovery point` at every start, and no primary with three intact disks.

## Cause

A WAL receiver fetches the primary's history files even if it has diverged. At the next start, PostgreSQL targets that timeline.
It exits if its data files are past the fork. Otherwise it replays the diverged WAL and streams the new timeline from there.
The observer took the timeline from the newest file name, and joined it with the diverged LSN.

## Fix

Before each start, a hook removes the history files of later timelines whose first record the member lacks. `pg_control` alone
cannot decide that, because acknowledged WAL may be on a timeline that has not reached it yet.

The observer asks `IDENTIFY_SYSTEM` for the replayed timeline, since no SQL function tells it. While a later history file exists, it
reports only the replayed LSN. Patroni's status has the timeline too, but caches it by what the leader has published.

## Tests and cost

`test_a_diverged_member_with_the_later_history_file_reports_its_own_timeline`. The model finds no primary if members keep such files.
Each start of PostgreSQL runs one more Python process, and each observer opens one short replication connection for each timeline.
