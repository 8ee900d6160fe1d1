# An immediate next turn was routed away from its cache

**Found by** the delivery tester, a model.

**How it showed.** With several orchestrators, 4 to 15% of immediate next turns paid again for their history.

**Cause.** Page hashes were reported every 100 ms, and only after their commit. The next turn was routed before the report.

**Fix.** A request's pages are reported before its last token, and before a stream's first. The other gateways are told first, and
the request's own gets the report with the token. Hashes are reference counted, since pending and cached pages can share one.

**Second cause.** With that fix, 2 of 150 runs of the routing test still had a miss. A log of each choice showed that the gateway knew
the cached pages, and chose another orchestrator anyway. A hit was valued in prefill time, which is 15 ms on 9 threads with `tiny`.
The term for experts was worth 80 ms with only two streams in the cluster, and is worth 8 s under load.

**Second fix.** A miss costs 4 to 20 s on any machine, and the terms for experts and messages cannot favor a shorter prefix.
The unit tests that asked a tenant's prefix to follow its experts, or to leave for 0.5 s of delay, now ask the opposite.

**Wrong guesses.** A late report, a suspected link and CPU starvation: 40 runs on two overloaded cores had no miss, because slow
prefills raised the value of a hit. `test_next_turn.py` was cut to one orchestrator meanwhile, which hid the bug; it has three again.

**Cost.** One more message to each other gateway at those tokens, if the request has a new page. A tenant with a shared prefix
follows its experts only among the orchestrators that have that prefix.

**Still open.** A turn that leaves an overloaded or draining orchestrator is billed in full.
The expected failures are `KnownIssueNextTurnStaysOnAFullCandidate` and `test_next_turn_is_cached_after_its_orchestrator_has_drained`.

**Tests.** `test_next_turn_finds_its_orchestrator_through_any_gateway`, `test_next_turn.py`; `ReportsPagesFromTheLastTokenOn` in
`scheduler_test.cc`; `ExpertsAndMachineSpeedCauseNoCacheMiss`.
