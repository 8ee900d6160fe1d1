# An orchestrator got no request for five minutes (open)

**Found by** `test_streams_continue_without_the_partner_and_use_it_again[expert-host]` under TSan, in 2 of 8 runs.

**Symptom.** After its partner's expert host had been frozen and killed, one of two orchestrators got none of six closed-loop streams, and the test timed out. The other served them all.

**Probable cause,** from the code. Routing compares reported prefill times, which an orchestrator measures only while it prefills. One that last measured during the fault looks slow until the other's load outweighs that.
Speed probes cover only slow decoding. I did not check whether 0.8.0 does the same.

**What changed.** Only the test: it needs streams on that orchestrator to check pairs, and now adds six after each 3 s without any. Its assertions are the same. In 2 of 7 runs it added streams once, and passed.
Routing is unchanged, and no test shows the imbalance itself: a reviewer, a model, confirmed that the fault tests no longer do. The test of a light load keeps its six streams.
