# A migration deadlocked with running gateways

**Found by** a tester, a model: during an upgrade under load, a gateway of 0.8.0 answered 65 requests with 503.

**Cause.** Migration 33 locked `usage_deltas`, and then the view on it. A gateway's statement had the view and waited for the table. Under the tester's simulated clock, neither
timeout of PostgreSQL ended that before the gateway's own, after 5 s.

**Fix.** A migration first locks `ledger_identities`, which each transaction of a gateway reads first. So it waits while it holds nothing, and later transactions do too.

**Cost.** Every transaction of a gateway waits for the migration, not only those that use its tables. It builds two indexes on `usage_deltas`, which took 25 s behind a backlog of 7 million rows.

**Test.** `MigrationLocksNothingWhileItWaitsForAGateway`.
