# An array could not be repeated once its cancelled prompt had expired

**Found by** the clients tester, a model, as a lead.

**Symptom.** One prompt of a keyed array was cancelled, and the others ended later. One resume window after the cancel, a repeat got a final 409 `request_cancelled`,
although the other prompts were billed and within their window. Nothing was billed twice: the records and keys stay for `--retention`.

**Cause.** Each prompt's window starts at its own end. The empty choice of a cancelled prompt was built from its stored payload.

**Fix.** Without a payload, the repeat's own body supplies the prompt and parameters, since its hash matches. The record supplies the id, time and seed.
If every prompt is cancelled and has expired, the repeat gets 410.

**Rejected.** Keeping the payload until the whole array expires. The ledger does not know which requests form an array.

**Unchanged.** A prompt that was delivered whole in an interrupted body also expires from its own end. Its choice needs the deleted tokens, so a later repeat gets 410.
The other prompts can still be resumed by their ids.

**Tests.** `ArrayCanBeRepeatedAfterItsCancelledPromptExpires` and `ArrayOfOnlyCancelledPromptsExpires`.
