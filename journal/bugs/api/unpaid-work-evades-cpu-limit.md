# Unbilled work evaded the limit on CPU time

**Found by** the escrow tester, a model. With `echo` and `max_tokens: 0`, a tenant whose share was 5% of a core took 1.1 cores, with no 429 and no bill.

**Cause.** Every admitted body counted as paid, whatever it held. The same mistake elsewhere: 2 MB of `metadata` beside a prompt of one token was paid,
the formatting of streams was never counted, resumes ignored the limit, and a body's formatting was counted only afterwards, when any number could have been admitted.

**Fix.**

| Work | Now |
|---|---|
| Parsing | A prompt that the model reads pays for 1 ms and 20 µs a token. The rest counts |
| Storing a request that needs no model | Counts like cached tokens, and 0.1 ms for each prompt |
| Copies of a prompt in a response | An estimate counts at admission. Each turn is measured against it, and the rest is refunded |
| Recorded tokens of a stream | Their turns are measured |
| A resume over the limit | Waits for up to 2 s and then gets 429, like a body. That restarts its resume window |

The tester's script now measures 0.06 cores, with 35 responses and 33 refusals.

**Cost.** A tenant that rereads long streams, or sends several scored requests with a large `n` at once, can get 429. Each measured turn takes two more system calls.

**Tests.** `CpuLimitTest.CountsPromptsThatNeedNoModel`, `ReservesTheCopiesOfAPromptUntilTheRequestEnds` and `CountsStreamedRereadsAndRefusesResumes`.
