# A record that only the backup has returns with the backup's tokens (open)

**Known from** [an earlier fix](restore-lists-undone-accept.md). The third operator tester, a model, saw its second effect by reading.

**How it shows.** Damage or retention has deleted a record, but not its usage. After a restore the usage is right, and the record has 2 of 9 tokens.
If an old copy of its spool is then replayed, the other 7 are billed again. An ordinary spool has erased that record at its commit.

**Cause.** Usage is a sum for each tenant and second.

**Attempt.** The union gave a second's excess tokens to its only incomplete request, if the numbers of requests and prompt tokens matched. That was exact for one request. But with `x` still running and a later `y` of the same
second and prompt length, `x` got the 9 tokens of `y`. It was not kept.

**No union can do it.** Two requests have 2 tokens, and one continues to 9. For either choice, the dump was the same, and so were all rows about requests and usage in the damaged ledger.
A point-in-time restore to just before the damage has the records.

**Tests.** `test_a_deleted_record_returns_with_its_whole_bill` and `test_a_report_past_retention_bills_no_token_twice`, expected failures.
