# A cancel reset a distant client, and billed too little

The core tester, a model, cancelled streams over a link with a long round trip. A client that was reading got a reset instead of
`[DONE]`, and a bill for fewer tokens than it had received.

**Cause.** Two constants assumed a round trip below 200 ms. Tokens that stayed unacknowledged for 600 ms meant a stopped reader, and a
segment that stayed so for 400 ms counted as lost. The gateway then dropped the acknowledgements that were on their way.

**Fix.** The second is now 200 ms plus the kernel's round trip and four times its deviation, and at least 400 ms. The first is now four round
trips, between 0.6 and 4 s. The round trip is read only once the 0.6 s have passed, so an ordinary request makes no further system call.

**Cost.** A distant client's cancel waits for its acknowledgements, and so can take over 1 s. Its KV memory is freed at once.
Ending sooner would bill fewer tokens than arrive, so that is the expected failure `test_cancel_ends_the_request_of_a_distant_client_within_1_second`.

**Tests.** `test_cancel_bills_a_distant_client_what_it_reads`, `test_cancel_does_not_reset_a_distant_client` and
`ResetPolicyTest.WaitsForTheAcknowledgementOfADistantClient`. A proxy
cannot delay acknowledgements, and a kernel may lack netem, so the test reflects packets through a TUN device.
