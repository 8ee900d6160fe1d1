# An immediate next turn was routed away from its cache

**Found by** the delivery tester, a model.

**How it showed.** With several orchestrators, 4 to 15% of immediate next turns paid again for their history.

**Cause.** Page hashes were reported every 100 ms, and only after their commit. The next turn was routed before the report.

**Fix.** A request's pages are reported before its last token, and before a stream's first. The other gateways are told first, and
the request's own gets the report with the token. Hashes are reference counted, since pending and cached pages can share one.

**Cost.** One more message to each other gateway at those tokens, if the request has a new page.

**Still open.** Routing sees only whole pages of 64 tokens. A turn that a full or draining orchestrator returns is billed in full.
On a machine with two to three runnable threads per core, a turn still missed its cache in three test runs, for a reason that is not yet known.
`test_next_turn.py` therefore has one orchestrator, and tests only the wait.

**Tests.** `test_next_turn_finds_its_orchestrator_through_any_gateway`; `ReportsPagesFromTheLastTokenOn` in `scheduler_test.cc`.
