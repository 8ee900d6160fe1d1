# A member that could not stream was never cloned

Found by the replication tester, a model, in two forms. A rewound member lacked WAL and never became consistent. And with archiving, two
promotions in one segment renamed a needed file to `.partial`, so a standby with an old disk asked for it for ever.

## Cause and fix

The monitor cloned only a member that reported a position below the primary's oldest segment. It now also applies a general rule
(`progress.py`): a member that is behind a reachable primary, or reports no position, and has not advanced in 40 s, is cloned.
Progress is a change of the received or replayed LSN, or of the segment in the startup process's title, which exists before PostgreSQL
accepts connections. The sync of the data directory before the replay stops the timer. The ledger tester, a model, then found that a
replay which kept failing seemed to advance, so each segment now counts once (`test_standby_progress.py`).

My first version counted 80 polls, and its test took 219 s. I wrongly guessed that a busy Patroni refused the clone; repeating the request
changed nothing. In fact Patroni needs over a second to answer while its queries fail. The rule now adds up time, at most 3 s for each poll.

## Tests and cost

`test_members_that_make_no_progress_clone_the_primary`. The repair starts after 40 s. A member that cannot start for another reason, such as an
invalid setting, is cloned again and again; it keeps its data until each clone is complete.
