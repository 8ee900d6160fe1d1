# The documented steps never lowered `max_connections`

Found by the replication tester, a model. The value stayed at 800 after any number of restarts.

## Cause and fix

A member always starts as a standby, and PostgreSQL requires a standby to have at least the value of the primary whose WAL it replays. So
the old value passed from each primary to the next. The steps were wrong, and now begin with `patronictl restart` of the primary, which keeps
its lease and starts as a primary. An automatic restart would interrupt commits at a time that nobody chose.

## Tests and cost

`test_the_documented_steps_lower_max_connections`. The tester's script follows the old steps, so I ran a copy with the new one. No cost.
