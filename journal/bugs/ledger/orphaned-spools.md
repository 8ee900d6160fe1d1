# `up` with fewer gateways never replayed the other spools

**Found by** the delivery tester, a model.

**How it showed.** Tokens that the second gateway had delivered during a ledger outage were never billed after a restart with `--gateways 1`.

**Cause.** Each gateway replays only its own directory.

**Fix.** At its start, `up` moves the files of every other directory to that of the first gateway.

**Test.** `test_spool.py::test_restart_with_fewer_gateways_replays_every_spool`.
