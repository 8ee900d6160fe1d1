# The logprobs of tokens without text are free if the client closes early

**Found by** the ledger tester, a model. It is open.

**Symptom.** A non-streamed response had only end tokens or a stop string, and `logprobs: 20`. Its client read up to 1,500 tokens' logprobs, closed before the last byte, and was billed nothing.

**Cause.** A [partial body](partial-body-is-free.md) is billed by the bytes of its text. Tokens that end beyond the text count only with the body's last byte.

**Not built.** Counting all tokens of a choice once the delivered bytes pass the end of its text looks sufficient. It changes the documented definition of a delivered token, and the report came
too late to test that before the release.

**Test.** `KnownIssueCountsTokensWhoseLogprobsArrived`.
