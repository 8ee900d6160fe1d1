# A prompt that is repeated before its first bill is committed is paid for twice (open)

**Found by** the bills tester, a model. 0.8.0 has it too.

**How it showed.** A client closed a stream at its first token and at once sent the same prompt to another gateway. Both requests paid for it: in 17 of 900 pairs without a fault, and in 3 and 6 of 8 with a pause of 0.7 s of the
first gateway and of the ledger.

**Cause.** A lookup waits only for a request whose prompt it extends. The ledger cannot tell an equal prompt whose first token is delivered but not committed from a concurrent one that has delivered nothing.

**Attempt.** With equal prompts waiting too, none of 16 repeats paid again under the two pauses. But this is the first token of a stream that starts 20 ms after another request with the same 500 tokens, as the median of 6 runs on busy cores:

| The other request | Without the wait | With it |
|---|---|---|
| Streams | 0.05 s | 0.06 s |
| Does not stream | 0.055 s | 0.8 s, and up to 1.3 s |

The retry of a prompt whose gateway has died would also get 503 until the lease expires. So the change was not kept.

**Not yet tried.** Waiting only for streams, and without the 503, which needs a column in `prompt_prefixes`. Or no wait at all: a response reports its usage only at its end, so the lookup could continue after the accept, and raise
`cached_tokens` before then. That needs a write that lowers the bill of a running request, with its cap's reservation.

**Test.** `test_prompt_that_is_repeated_before_its_commit_is_paid_once`, an expected failure.
