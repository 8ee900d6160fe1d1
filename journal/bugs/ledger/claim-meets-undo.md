# A retry or cancel that met an undo aborted its gateway, or got 404

**Found by** the review tester and the billing tester, both models.

**Symptom.** Gateway A loses the reply to an accept, answers 503 and undoes the accept once its link returns. If the client's keyed
retry or a cancel reached gateway B at that moment, B aborted with `std::out_of_range`, or answered the POST with a non-retryable 404.

**Cause.** `take_over_requests` and `cancel_requests` checked that the request exists, then waited for its lock. After the undo they
returned a row of NULLs. Its item number read as 0 and indexed a vector at -1. `accept_requests` had the same gap between finding a key
and reading its row. And the gateway fell back to a new request only if the lookup found nothing, not the takeover.

**Fix.** Migration 16 checks again after the lock, and finds and reads a key's row in one statement; this also protects 0.6.0 gateways.
An item number out of range is an error. A keyed takeover that finds nothing becomes an accept with the POST's own id. It keeps the
running generation, so it needs no second admission.

**The other statements on requests** need no change:

| Statement | Why it is safe |
|---|---|
| `record_progress`, `release_claims` | They lock first, and handle a missing row |
| `replay_deliveries` | It reads the lease before the lock, but the update checks the epoch and the lease again |
| `bill_request` | Every caller holds the stream's lock or, without a stream, the request's |
| `expire_leases`, `delete_content`, `archive_requests` | `FOR UPDATE` checks the condition again. An owner that renews in between can still settle |
| `find_requests`, `list_requests`, `get_usage` | One snapshot |

The row reader still takes NULL for 0, because sums of no rows and the columns of a deleted stream rely on it. The item number was the
only NULL that was used as an index.

**Tests.** `ClaimUndoerTest.*WaitsForAnUndo*` and `RequestRunnerTest.RepeatThatMeetsAnUndoIsANewRequest` hold the undo's transaction open
until the other statement waits for it. The gap in `accept_requests` has no lock to wait at, so no test forces it.

**Cost.** None.
