# An interrupted first start left a ledger that never started

Found by the replication tester and the operator's tools tester, both models. After Ctrl-C during `initdb`, every later start
reported two empty members.

## Cause and fix

Patroni creates the roles after `initdb`, in the final directory, so an interruption left a database without them. And even a complete
database beside two empty members failed the election rule, although it had confirmed nothing.

A wrapper of `pg_ctl initdb` now builds the database and its roles in `data.new`, and renames it. The directory holds a marker file
until the primary admits its first standby, which precedes every confirmed commit. A candidate with that marker may lead beside empty
members; clones drop it. The first member also deletes the key of its unfinished bootstrap. Nothing is ever deleted to start over.

I first created the database in the clone hook and had it elected. That needs no bootstrap, but every ledger would start on timeline 2.
Patroni's custom bootstrap method trusts local connections for a moment, so I did not use it.

## Tests and cost

`test_an_interrupted_first_start_can_be_repeated`; the model elects a primary after a restart at every step. No cost. A directory
that 0.6.0 left unfinished has no marker and no data; delete it.
