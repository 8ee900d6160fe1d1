# A reference resolved to a truncated answer after a short outage

**Found by** the core tester, a model. A client stopped a Responses stream during a ledger outage of 2 s, and referred to its message. The next turn got 200, with 1 of the 34 tokens that were read in its prompt, in 12 of 12 runs.

**Cause.** The lookup trusted a `running` record 1 s after the request's arrival, whether or not its owner could commit. An idle connection recovers sooner than one in TCP's backoff.

**Fix.** The lookup reads the owner's renewal age in the same snapshot, with the function that the lookup of paid tokens uses. It waits by the same rule, `CommitWait`, and answers 503 after 4 s.

**A first version** trusted one renewal. Its tester, a model, delayed that renewal by the outage, and got 10 of 12 answers truncated again: the delay of writes is computed when a renewal is sent, and its time when it is executed.

**Cost.** A reference to a stream that still runs takes about 2 s, not 1. One to a dead gateway's stream gets 503 until its lease has expired or its spool is replayed.

**Test.** `test_reference_to_a_stopped_stream_gets_503_until_its_text_is_committed`, and `commit_wait_test.cc`.
