# Simultaneous usage reads got 503 from a healthy ledger

**Found in** the full-size run of 0.9.0: 14 load shards each read the usage of 400 tenants on 32 connections, and 7 got `ledger_unavailable`.

**Cause.** Each read was a transaction of its own on one connection, and each waits for a synchronous standby, so that it shows no commit that a failover could undo.
With 448 in one gateway's queue, the last exceeds its 5 s once a read takes 11 ms.

**Fix.** Up to 64 reads share a statement. A page of a listing needs one such wait instead of two. With a round trip of 14 ms to the ledger, 448 clients sent 1,600 reads:
853 got 503 before, and now all are answered in 2.4 s.

**Test.** `LookupTest.SimultaneousUsageReadsShareTransactions`.

**Cost.** None.
