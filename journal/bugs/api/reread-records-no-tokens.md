# The resume of a stream that a spool has completed records no tokens (open)

**Found by** the core tester, a model, three times in random load. A gateway crashed in a ledger outage after a stream's last token. The client resumed to the end, but references to the answer got 400, and the next turn of a choice paid for it again.

**Cause.** A spool has a count and no tokens. A completed request has no owner, so its resume generates the missing tokens and writes nothing.

**Options, not built.** Giving the resume an ownership turns `completed` back into `running`, which the guarantees forbid. A write without an ownership needs a new call, and a further state in which the closing events wait for it.

**Test.** `test_reference_resolves_after_the_resume_of_a_stream_that_a_spool_completed` is an expected failure.
