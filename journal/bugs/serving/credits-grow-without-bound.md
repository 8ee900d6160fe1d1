# Prefix credits grew without a bound

**Found by** the tester of earlier leads, a model.

**How it showed.** With full KV memory, the event loop's time for a request rose from 2 to 19 ms within 13,000 requests, and the orchestrator's memory from 48 to 106 MiB.

**Cause.** Each history that lost its pages before its bill left a copy of its tokens for 5 minutes, and each request of the tenant compared all of them.

**Fix.** Credits are deleted, because [the ledger decides the bill](../../design/paid-prefixes.md). Its index reads a bounded number of rows for a request. The fix has no cost of its own.

**Test.** `test_bills_need_no_prefix_cache` shows the bills without credits.
