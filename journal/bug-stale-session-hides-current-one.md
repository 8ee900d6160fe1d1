# A stale detached session made a resume slow

**Found by** the tester of the gateway's fixes, a model. After a partition, a ledger outage and a gateway's death, six of twelve resumes took 13 to 16 s.

**Cause.** Orchestrators [keep a detached session's tokens](bug-slow-resume-after-outage.md) for 5 minutes, so two can have a session of one request.
The gateway took the first link that had one. If that session ended before the checkpoint, the resume became a replay.

**Fix.** It takes the latest. A gateway that connected after both detachments does not know their order.

**Test.** `ResumePrefersTheLatestDetachedSession`.
