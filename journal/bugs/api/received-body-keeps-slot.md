# A slowly received body kept its stream slot for 50 ms

**Found by** the clients tester, a model.

**Symptom.** At `max_streams` = 1, a client read a body for 1 s, and its next request on another connection got a retryable 429. 0.6.0 does the same.

**Cause.** A response takes a slot again after 0.6 s without an acknowledgement. That raises no event, and by then is polled only every 50 ms.

**Fix.** Before a 429 for `max_streams`, a gateway reads the acknowledgements of the tenant's responses that have taken a slot again. Each costs a system call, so
it reads at most 256, and none for a tenant that floods.

**What remains.** Another gateway learns of the acknowledgement only after the poll. Asking all peers before each refusal would turn a tenant's 429s into
messages to every gateway, and polling a stalled client every millisecond would still lose the race.

**Tests.** `ReadsLateAcknowledgementsBeforeItRefuses` and `test_body_that_is_read_late_frees_its_slot_at_once`. The expected failure
`test_body_that_is_read_late_frees_its_slot_on_another_gateway_at_once` freezes the first gateway to hold back its poll, and accepts only a 429 for `max_streams`.
