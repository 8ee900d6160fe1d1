# A request was replayed without a limit if each orchestrator that admitted it died

**Found by** the design reviewer, a model, with SIGKILL in place of a request that crashes an orchestrator: 633 to 774 died in two minutes.

**Cause.** Only failed sessions were counted at a position, and each admission renewed the recovery deadline.

**Fix.** `FailoverLimit` counts silences, disconnects and failed sessions at one position. After two, a silence moves nothing, and the next disconnect or failure is a retryable error. Three orchestrators now die, within 1 s.
Preemptions, drains and isolation do not count, because their orchestrator is running; the stall timeout bounds them. A silence never ends a request by itself, since a busy machine pauses too.

**Cost.** A stream that is unlucky three times before its next token needs a resume.

**Tests.** `FailsAtTheThirdLossAtOnePosition`; `FailoverLimitTest`.
