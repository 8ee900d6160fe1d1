# Another request used up a next turn's wait for its history

**Found by** a model that read the code.

**How it showed.** In a unit test: a repeat of a prompt arrived while the first response was unbilled. The real next turn came 3 s later,
did not wait for the commit, and so would have paid for its history.

**Cause.** The timeout ran from the first wait of any request for that prefix.

**Fix.** It runs from each request's own arrival.

**Cost.** More requests wait for a stalled client's prefix: 0.2 s, or 2 s if they extend its whole prompt. That ends once one of them is billed and cached.
With `--prefix-cache-fraction=0` it never ended, as the tester of this fix, a model, showed. Nothing now waits for positions beyond the cache's capacity
(`NextTurnDoesNotWaitWithoutAPrefixCache`).

**Test.** `WaitOfAnEarlierRequestDoesNotShortenThatOfANextTurn` in `scheduler_test.cc`.
