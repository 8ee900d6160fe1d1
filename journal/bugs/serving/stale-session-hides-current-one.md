# A stale detached session made a resume slow

**Found by** the tester of the gateway's fixes, a model. After a partition, a ledger outage and a gateway's death, six of twelve resumes took 13 to 16 s.

**Cause.** Orchestrators [keep a detached session's tokens](../api/slow-resume-after-outage.md) for 5 minutes, so two can have a session of one request.
The gateway took the first link that had one. If that session ended before the checkpoint, the resume became a replay.

**A first fix** took the session that was reported last. The next tester, also a model, still saw 10 to 14 s on a restarted gateway, and when the stale
orchestrator reconnected later: a new connection lists every session again, so the order of reports is not that of the sessions.

**Fix.** A report has the session's token count. The gateway takes the longest, and ignores one that ends before its own tokens. Tokens are deterministic,
so the longest has all that the others have. Every variant of both scripts now takes 0.1 s.

**Rejected.** The session's age: a frozen orchestrator detaches its stale session last.

**A wrong attempt.** The counts first went beside the existing list of ids. With a gateway of 0.6.0, which ignores them, five of eight resumes
still took 13.6 s. That list now has only sessions with KV memory, as 0.6.0 expects. Such a gateway gains nothing from the kept tokens.

**Cost.** A fresh session's id is sent twice.

**Tests.** `DetachedSessionTest`, and `KeepsTheTokensOfADetachedSessionLongerThanItsMemory` for the report.
