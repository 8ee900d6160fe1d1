# A keyed retry streamed the tokens of another seed

**Found by** the audit tester, a model. A request had an `Idempotency-Key` and no `seed`. Its first attempt got 503 although the accept had committed, and the
retry's gateway had a stalled ledger connection. The retry got 200 and `[DONE]`, and all 40 tokens differed from the reference for its `x-seed`.

**Cause.** Two defects, each harmless alone:

1. The retry generated under its own id and seed, met the first attempt's record, and replaced its content with that record's. When the record was undone, it
   restored only its id. So one id had two seeds. It also lost `should_retain_output`.
2. An orchestrator found a kept session by request id and tenant alone.

**Fix.** `OwnershipMachine` keeps the POST's whole content until the takeover, and restores it after an undo. A POST that can only be a repeat, as one with an
expired reference, then gets its own error. A session has a hash of its generation request, and `DetachedSessions::Take` discards it unless the tenant, that hash and
the known tokens match. The orchestrator computes both hashes, so this also protects gateways of 0.8.0.

**Elsewhere.** KV transfers have a checksum of the model, tenant and tokens. Forks and the prefix cache compare the tokens. Spool records have counts only.

**Cost.** One more serialization of the request for each session. A keyed repeat holds two prompts until its takeover.

**Tests.** `DetachedSessionContinuesOnlyARequestWithItsOutput`, `RepeatOfAnUndoneRequestUsesItsOwnContent` and `PostThatCanOnlyRepeatFailsIfTheRecordIsUndone`.
The request simulation missed the bug because each of its requests had a seed. Keyed ones now omit it, and its orchestrator requires one content for each id.
Without the gateway's fix, only 1 of 30,000 ordinary seeds fails, so `DrawUndoScenario` concentrates on undone accepts: 46 of its first 1,000 seeds fail. A first version with outages of the ledger's
connections found nothing in 2,000; the undo needs a session that fails while a slow accept commits.
