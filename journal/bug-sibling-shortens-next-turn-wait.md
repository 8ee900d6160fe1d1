# Another request used up a next turn's wait for its history

**Found by** a model that read the code.

**How it showed.** In a unit test: a repeat of a prompt arrived while the first response was unbilled. The real next turn came 3 s later,
did not wait for the commit, and so would have paid for its history.

**Cause.** The timeout ran from the first wait of any request for that prefix.

**Fix.** It runs from each request's own arrival.

**Cost.** More requests wait 0.2 s for a stalled client's prefix. That ends once one of them is billed, because its prefix is then cached.

**Test.** `WaitOfAnEarlierRequestDoesNotShortenThatOfANextTurn` in `scheduler_test.cc`.
