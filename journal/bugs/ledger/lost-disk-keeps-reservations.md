# A gateway that is lost with its disk keeps its reservations for an hour (open)

**Known from** the design of [the grants](../../design/escrow.md): near its cap, the tenant gets a retryable 429 for that time.

**Considered.** Releasing the grants once the lease has expired and a replica of the spool was adopted. Neither shows that the gateway has stopped: one that is cut off from the ledger and
from the replica's orchestrator looks the same, and delivers up to its grants. The release would turn a retryable refusal into an exceeded cap, in a partition of 12 s. It was not built.
A safe release needs an owner that stops without its lease, which ends capped streams in a short outage.

**Test.** `KnownIssueReleasesTheGrantOfALostDisk`, an expected failure.
