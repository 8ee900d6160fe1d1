# An orchestrator kept suspecting healthy hosts after its frames were damaged

**Found by** the `long` fault run on an idle machine. For 18 s after 1.7 s of damaged packets, one orchestrator logged all three
hosts as silent twice a second, and its streams stalled for over 10 s.

**Cause.** The fault overwrote payload byte 4, which in a SYN is the byte before the window scale option. After such a SYN-ACK the
orchestrator reads the host's windows unscaled, as at most 512 bytes, for the life of the connection. Under load an intact connection
is damaged and closed within milliseconds, while such a connection sends few packets, so it is the one that survives the fault. Its
trickle satisfied the liveness check. [Gateways' links](../../design/session-routing.md#a-link-that-is-alive-but-useless) once had the same bug.

I have no log of that run's sockets. Damaging only the SYN-ACKs reproduces its stall on 0.6.0: eight short requests failed after 30 s,
and now take 0.9 s. Two wrong guesses were that moved calls kept the hosts busy, and that pongs queued behind large replies.

**Fix.** If a ping is unanswered for the suspect timeout, the host is pinged over a second connection. Once that has answered for the
same time, the first is closed. This also ends a retransmission backoff after a partition. Closing on suspicion alone would starve a
host that stutters, and refuse requests while the only host is paused.

**Test.** `test_connection_with_a_damaged_window_scale_is_replaced`.

**Cost.** One more connection to a host while it is silent.
