# `usage_is_final` was true before a spool raised the bill

**Found by** the operator tester, a model, in two cases.

## A replay into an empty ledger (fixed)

A gateway started against the empty replacement of a lost ledger. After the restore, a record had 1,016 final calls, and later 36,536.

**Cause.** The lease counted as replayed although the file kept its records, and the restore carried that row over.

**Fix.** `replayed_leases.is_partial` is set while the file keeps a delivery of its own lease, and such a row makes no usage final. It still releases grants.

**Cost.** If a request is lost for good, the other unsettled requests of its gateway stay provisional until a replay drops that record, after 30 days.

**Test.** `FinalUsageTest.ReplayIntoALedgerThatLacksTheRequestIsNotFinal`.

## A request that 0.7.0 cancelled (open)

**Cause.** 0.7.0 wrote no row of `superseded_owners` for a cancel, and no row means that every owner has settled.

**Attempt.** `is_usage_final` returned false for an uncompleted request that is older than migration 21, on a ledger that 0.7.0 had written.
The record was then provisional before the replay raised it from 1,016 to 58,712 calls. But it stayed so afterwards, and so did a request
whose live owner had settled its cancel: nothing stored tells them apart, and such a spool's name has no lease. Every failed or cancelled
request of 0.7.0 would be provisional for good, so the change was not kept.

It has no test, because the tests run no program of 0.7.0.
