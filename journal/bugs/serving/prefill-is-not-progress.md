# Long prefills and queued replays ended at a timeout

**Found by** the API tester, a model; the replays by the project's own calculation.

**How it showed.** A prompt of 32,000 tokens on two idle cores failed after 120 s in every attempt. Accepted streams that needed over 30 times the KV memory failed while they waited for their time slice.

**Cause.** The gateway counted only tokens as progress.

**Fix.** Every 500 ms an orchestrator lists the sessions that have had no token for over 1 s and have advanced, and the gateway restarts their timeouts. A session has advanced if a prefill pass completed
for it, for a session that arrived before it, or for any replay. Later new requests do not count, so a prompt that they starve still fails. Without any completed pass, the timeouts are as before.

**Cost.** A few bytes for each such session, in messages that are sent anyway.

**Tests.** `SessionWithoutATokenFailsOnlyOnceItsProgressEnds` in `generation_test.cc`; `ReportsProgressOnlyAfterAPassOverAPrompt` in `gateway_link_test.cc`.
