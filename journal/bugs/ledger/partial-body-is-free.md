# The text of an incomplete body was free

The delivery tester, a model, read the text of non-streamed responses and closed before their logprobs. Ten answers worth 1,445,520 calls
were billed 0, past a monthly cap of 100,000.

**Cause.** A body was billed only with its last byte, and the client chooses how many bytes follow the text.

**Fix.** The formatter reports where each choice's text starts, and the acknowledged offset is mapped back to tokens, through JSON escapes
and withheld text. With TLS, only whole records count. A stalled body is checkpointed like a stream. In `/v1/responses` the item's id
has a copy of the text, so it now follows the text.

The same mistake elsewhere: after a gateway's death, its kernel went on sending a backlog that nobody could bill. A connection with a
backlog now has a linger time of 0, so that close is a reset.

**Regressions.** The gateway tester, a model, found that a body's own checkpoint reached the monthly cap, which reset it, and that the
cancel of one prompt reset its array's body. [bugs/ledger/cap-overshoot.md](cap-overshoot.md) and [bugs/api/array-cancel.md](../api/array-cancel.md)
have their fixes.

**Tests.** `test_interrupted_responses.py`, `ResponseFormatterTest.CountsTokensInEachPrefixOfEscapedText`, and in `HttpServerTest`,
`CountsDeliveredPartOfBody` and `DiscardsBacklogIfSocketsCloseWithoutAbort`.

**The checker's rule.** Its first version allowed one token for each byte of a cut text, and required none. A reviewer, a model, pointed out that
both were looser than the promise. `tests/faults/partial_body.py` now finds each token's bytes with the SentencePiece library, so the upper
bound is exact, and the lower one has the same three exceptions as a stream's. Likewise, a delta of `/v1/responses` without a position was
ignored; it now needs a cancel and a stop string that starts with it, and the deltas must add up to the last event's text.
