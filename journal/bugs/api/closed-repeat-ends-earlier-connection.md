# A closed repeat ends the earlier, healthy connection (open)

**Found by** the [check of request ownership](../../checks/request-ownership.md).

**Symptom.** Of two connections with one `Idempotency-Key`, the newer closes. The earlier one ends with a retryable error.

**Cause.** The earlier one follows the record, which has become `failed`, and no connection takes a request back.

**Not built.** A follower could claim a failed request, but it cannot tell whether its own client is still there. A lost follower would then supersede the client's next resume, which is
[an earlier bug](lost-connection-supersedes-resume.md), and generate for nobody after a disconnect. A fix needs a takeover that applies only while the request is `failed`, and evidence of a recent acknowledgement.

**Test.** `test_keyed_stream_continues_after_its_repeat_closes`, an expected failure.
