# An orchestrator got no request for five minutes

**Found by** `test_streams_continue_without_the_partner_and_use_it_again[expert-host]` under TSan, in 2 of 8 runs.

**Symptom.** After its partner's expert host had been frozen and killed, one of two orchestrators got none of six closed-loop streams, and the test timed out. The other served them all.

**Cause,** from the code; four runs without TSan did not show it. Routing compares prefill times and expert profiles, which only sessions update. An orchestrator whose last values were bad stayed idle until the other's load outweighed them.
Speed probes cover only slow decoding.

**Fix.** While an orchestrator has no session, its disadvantage in both terms halves each second. Probes with a real prompt would have spared users the trial, but would run forever on a machine that really is slower.

**Cost.** An idle orchestrator whose prefill really is slower gets a request every few seconds.

**Tests.** `OutdatedReportsDoNotKeepAnOrchestratorIdle`. The pair tests had been changed to add streams while an orchestrator was idle, and have their six streams again.
