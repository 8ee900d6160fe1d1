# One large body stopped the gateway's event loop

The billing tester, a model, requested 32 prompts of 4,000 tokens with 20 logprobs. The gateway answered nothing for 0.7 s.

**Cause.** The body of 57 MB was formatted on the event loop. The send buffer also moved its whole remainder after each `send`.

**Fix.** A body with over 4,096 tokens and logprobs is formatted from a copy, on its own thread. The parsers' threads were not used, because
their queue can refuse a job, and other tenants' prompts would wait. The send buffer is compacted only once half of it is sent.

Copying and encrypting the body remained on the loop, so [writing in pieces](../../design/responses-in-pieces.md) has replaced that thread.

**Test.** `LargeResponseTest.EachTurnOfTheEventLoopWritesABoundedPart`, which counts bytes.
