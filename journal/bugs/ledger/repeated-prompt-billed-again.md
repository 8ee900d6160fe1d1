# A prompt that is repeated before its first bill is committed is paid for twice (fixed, unless that commit is late)

**Found by** the bills tester, a model. 0.8.0 has it too.

**How it showed.** A client closed a stream at its first token and at once sent the same prompt to another gateway. Both requests paid for it: in 17 of 900 pairs without a fault, and in 3 and 6 of 8 with a pause of 0.7 s of the
first gateway and of the ledger.

**Cause.** A lookup waited only for a request whose prompt it extends. The ledger cannot tell an equal prompt whose first token is delivered but not committed from a concurrent one that has delivered nothing.

**First attempt.** Equal prompts waited like next turns, until the owner had renewed its lease. None of 16 repeats paid again under the two pauses. But the first token of a stream that started 20 ms after a request without `stream` and with the same 500 tokens
took 0.8 s, and up to 1.3 s, instead of 0.055 s. The retry of a prompt whose gateway has died would also get 503 until the lease expires. So that was not kept.

**Fix.** The lookup also reports whole pages that a running request without a bill shares beyond the paid ones. For those and for an equal prompt, it is repeated until that request has a bill, or for 0.3 s from the first answer. A first token's write is due within 0.1 s, and
a pause of the ledger delays the first answer too.

**Cost.** Up to 0.3 s and one [batch interval](../../design/paid-prefixes.md#fewer-statements) before the accept, during which the prefill runs. That includes a repeat of an `Idempotency-Key` whose request has delivered nothing. In `peak`, it needs a shared prefix that is
a page longer than any that its tenant has paid for in 5 minutes, and a second one within the first's prefill.

**Still open.** The commit is over 0.3 s late, as when the first gateway is paused. The way without a wait is to continue the lookup after the accept, and raise `cached_tokens` before the response reports it. That needs a write that lowers the bill of a running request,
which caps, spools and restores all assume to be impossible. It was not built.

**Tests.** `cached_token_lookup_test.cc` and `PromptPrefixTest.ReportsFurtherPagesOfARunningRequestWithoutABill`. `test_prompt_that_is_repeated_before_its_commit_is_paid_once` pauses the gateway, and is an expected failure.
