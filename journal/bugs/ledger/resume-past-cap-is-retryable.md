# A resume far past a monthly cap gets a retryable 429 (open)

**Found by** a loop of `test_resume_cannot_claim_tokens_past_the_cap` on busy cores, in 2 of 12 runs.

**Cause.** A resume reserves the positions before its start, but reports them as delivered only once its replay has reached that start. Until then the ledger denies further grants as reserved, not as spent. After 3 s of that, the client gets
`rate_limit_exceeded` in place of `insufficient_quota`. The cap holds, and no bill is wrong.

**Not built.** The 3 s could start at the end of the replay. That would also delay the refusal when other requests do hold the rest.

**Tests.** The old test assumed a replay of 190 tokens within those 3 s. It now starts three positions past the cap, after the first connection has settled, with the same assertions.
`test_resume_far_past_the_cap_is_not_retryable` is an expected failure.
