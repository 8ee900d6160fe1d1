# Streams stalled on an orchestrator without expert hosts, or failed before 30 s

**Found by** the history tester, a model. An orchestrator that was cut off from the expert hosts only kept its streams for 9 to 10 s,
against a promised 5. When the only host froze for 29 s, some streams failed after 28.

**Cause.** An orchestrator told gateways to leave only once its expert connections had closed, which takes 7.5 s between machines, and
gateways treated that as a drain of 3 s. In a common outage those connections close at different times. Streams were thus moved to
orchestrators that were no better off, and waited there under the recovery timeout of 20 s.

**Fix.** The load report has `is_isolated`: every host has been suspected or disconnected for 0.5 s. One suspicion now pings all hosts,
so that this does not take 200 ms for each. A gateway moves all streams once another orchestrator has been healthy for 0.7 s, and
never to an isolated one. While all are isolated, the recovery timeout extends to the expert deadline.

Setting `is_draining` on suspicion would have been one line. But a draining orchestrator refuses sessions, so a pause of the only host
for 0.7 s would have given new requests 503.

The core tester then dropped only packets over 1,400 bytes. Each call blocked its connection, which was [reopened](slow-expert-connection.md)
and looked responsive, so requests stalled for 30 s. An orchestrator is now also isolated while it has a batch whose calls have blocked two
connections; they take 1.8 s. A mark on the host that only an answered call clears would never end, since an isolated orchestrator gets no streams.

**Tests.** `LeavesIsolatedOrchestratorOnlyForOneThatIsNot`, `ReopenedConnectionsDoNotHideIsolation` and `ExpertOutageTest`. A simulated outage of 29 s also passed without the
fix, so I did not keep it. The tester's script shows gaps of 1.5 s.

**Cost.** Two fields, which older gateways ignore. An idle orchestrator suspects nobody, so in a common outage streams may be replayed
on it needlessly.
