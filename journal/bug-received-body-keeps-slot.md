# A slowly received body keeps its stream slot for 50 ms

**Found by** the clients tester, a model. Open.

**Symptom.** At `max_streams` = 1, a client read a body for 1 s, and its next request on another connection got a retryable 429. 0.6.0 does the same.

**Cause.** A response takes a slot again after 0.6 s without an acknowledgement. That raises no event, and by then is polled only every 50 ms.

**Why it is open.** Polling before each 429 would let a flood cause a system call for each of its unread responses. No fix was built.

**Test.** `test_body_that_is_read_late_frees_its_slot_at_once`, an expected failure.
