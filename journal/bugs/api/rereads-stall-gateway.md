# Rereads of completed requests stalled other tenants

**Found by** the clients tester, a model.

**Symptom.** One tenant read a request of 4,000 tokens again on 250 connections. Others waited up to 3.8 s for a first token.

**Cause.** No orchestrator paces recorded tokens. Each connection yielded after 16 events, so a turn of the event loop had 4,000 sends. One
batch of lookups also decoded all of its records in one handler.

**Fix.** Decoding a record, starting its response and writing a backlog are tasks of one queue. Tenants take turns in it, and it yields after
1 ms. Charging rereads to the quota was rejected: it does not cover tenants without one, and the documents call them free.

With 16 long stop strings, the queue alone still left waits of 1.2 s: one task is one record, and the search for a partial match tried up to 256 sizes
of each string at each token. It now stops at the longest match of any string.

**Test.** `RequestRunnerTest.RereadsTakeTurnsWithTheBacklogOfAnotherTenant`.

**Cost.** Resumes use the same queue, so on a saturated gateway they advance by 1 ms for each turn of the loop.

**A mistake on the way.** At first the queue also wrote new tokens that had waited for their accept. In the `long` fault run, PostgreSQL
thawed with thousands of such streams on two saturated gateways, and 590 of them paused for 0.5 to 1.5 s after 16 tokens. Only
recorded tokens use the queue now. Test: `GeneratedTokensDoNotWaitForTheBacklogQueue`.
