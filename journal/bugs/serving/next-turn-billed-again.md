# An immediate next turn paid again for its history

**Found by** the clients tester and the core tester, both models.

**How it showed.** The next non-streamed turn came on another connection, as with the Node SDK, and a commit took 5 ms: 18 of 20
turns had no cached token. A stream's `[DONE]` could also reach its client before the orchestrator had published the prefix.

**Cause.** A prefix is published after its bill is committed, but the client sees the token before that. Only a request on
the same connection waited for the commit.

**Fix.** The orchestrator tracks the positions that a client may have seen (`PendingPrefixes`). A request that extends them is
deferred until they are published or their session ends, for at most 2 s. `StartSession.publication_time` says whether the gateway
publishes after every token or only the last. A gateway of 0.6.0 does not set it, and nothing waits for its sessions.

**Rejected.** Crediting the bill without the cache would bill fewer calls than were executed. Hidden nodes in the cache's trie
needed eviction rules of their own.

**A mistake on the way.** A replay at first also promised a publication after its first token, which bills nothing new. Requests
with the same prefix then waited the whole 2 s after each failover. The simulation showed it. And the 2 s at first applied to each
pending prefix, so a request behind a running array waited for each of its prompts in turn, as the gateway tester, a model, showed.

**Cost.** A next turn waits for the rest of one commit. In the simulation, with the field set (6 machines, 90 requests/s, six
seeds), mean goodput per core was 111.0 against 109.7, and 99.02% of admitted requests were good against 99.06%. The simulated gateway
has no ledger, and does not set the field. If it does, three simulation tests that pass narrowly on their one seed fail: both
`KeepsGoodputUnderOverload` cases and the loss of the fastest worker. 0.6.0 meets the cluster case on only one of those six seeds.

**Tests.** `test_next_turn.py`; `NextTurnWaitsForThePublicationOfItsPrefix` and `WaitForAPublicationThatNeverComesEnds` in `scheduler_test.cc`.

**After a concurrent keyed repeat** the next turn still paid in full, in 16 of 20 conversations (the core tester, a model). The superseded
connection answered first, so the next turn was routed to its orchestrator, but only an owner published. A superseded runner now publishes once
the ledger has committed its position. Test: `RequestRunnerTest.SupersededBodyPublishesItsPrefix`.

That missed a superseded stream whose successor had completed the request: it ended before that commit, and 4 to 7 of 30 next turns paid for the answer
again (the gateway tester, a model). It now publishes what the record has billed. Test: `SupersededStreamRefundsItsCallsAndPublishesItsPrefix`.

**Other clients waited too.** In the `long` fault run, 104 first tokens took 1 to 2.1 s, many of them 2.0 s on orchestrators that were not busy. A request
that only shared a prefix with another waited the whole 2 s if that one's client or gateway was stalled. Only a request that extends the whole
prompt now does. Others wait 0.2 s, which counts toward their deadline, and then pay for the prefix. Test: `RequestThatOnlySharesAPrefixWaitsBriefly`.

That missed text whose last token merges with the answer, as after `Assistant: `: with a commit of 0.4 s, 12 of 12 turns paid again (the serving tester, a model).
A request is now also a next turn if it differs only from the last four tokens on, and has a token of the answer there.
Test: `NextTurnWaitsIfTheEndOfItsHistoryIsTokenizedDifferently`.
