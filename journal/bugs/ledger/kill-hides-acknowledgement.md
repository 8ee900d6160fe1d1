# A killed gateway takes its last acknowledgements with it (open)

**Found by** the fault harness; see [undecidable-deliveries.md](undecidable-deliveries.md).

**Cause.** The gateway polls the acknowledged offset, and its sockets close when it dies.

**Attempt.** A prototype on bare sockets, not in the gateway: a keeper process got the socket by `SCM_RIGHTS`, and the sender was killed. `TCP_INFO`
then had all 230 acknowledged bytes. But the client saw no close while the keeper held the socket, so a stalled keeper would delay every failover.
The gateway would also have to share the offset of each token, and the units' `KillMode=mixed` kills the keeper together with it. Those parts were not built.

**Test.** `test_token_whose_acknowledgement_the_gateway_cannot_read_is_billed[kill]`, an expected failure.
