# The cancel of one prompt of an array answered `running`

**Found by** the clients tester, a model.

**Symptom.** The cancel took 5 s and answered `running` until the other prompts had ended. Enough waiting cancels took the connections of `/health`.

**Cause.** A body's prompts were settled together, after its delivery.

**Fix.** A cancelled prompt of an array is settled at once, with no tokens, and its choice is empty. Keeping its tokens would either deliver them
free or raise a bill that the cancel has reported.

**Test.** `RequestRunnerTest.CancelOfOnePromptDoesNotWaitForItsArray`.

**Cost.** The tokens of the cancelled prompt are discarded.

## Two regressions

**One cancel reset a body that its client was reading,** and failed the other prompts (the gateway tester, a model). Once the body is sent, a
prompt's text cannot be withdrawn alone: its length is fixed, and with TLS it is encrypted. Billing it at once would bill what may never arrive,
and settling it with fewer tokens would deliver the rest free. So the cancel waits until that text is acknowledged, and only the cancel of all
prompts resets. A first repair covered only text that had already arrived. If the client stalls, the cancel now gets 503 `cancel_pending`, which is a
known issue. Tests: `test_cancel_of_an_undelivered_prompt_*`.

**A cancel during a pause of the gateway failed the whole array** (the core tester, a model). After 3 s the cancel supersedes the silent owner, and
that prompt's `request_superseded` became the error of the response. For a cancelled prompt of an array it is now no error. Test:
`RequestRunnerTest.CancelThatSupersedesOnePromptLeavesItsArray`.
