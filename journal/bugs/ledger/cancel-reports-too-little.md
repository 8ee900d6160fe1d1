# A cancel without its owner reports too little (open)

**Known from** earlier releases. The record has `usage_is_final: false`, and rises when the owner settles.

**Cause.** Only the owner knows the deliveries after its last checkpoint, and the cancel waits 3 s for it.

**Attempt.** A cluster with a frozen owner showed whether the grant could be reported as an upper bound. The client had read 20 of 3,000 tokens:

| Tenant | The cancel's tokens | Grant | Final tokens |
|---|---|---|---|
| No cap | 1 | None | 20 |
| An ample cap | 4 | 3,000 | 20 |

The bound is `max_tokens`, which the client knows, so no field was added. A tight one needs a commit before every few tokens, which stops streams in an outage.

**Fixed in part.** [Renewals have their own connection](../../design/ledger-connections.md), so slow writes no longer expire the lease of a live gateway.

**Test.** `test_cancel_reports_all_tokens_that_a_frozen_owner_has_delivered`, an expected failure.
