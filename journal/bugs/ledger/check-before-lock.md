# Ledger functions that checked before they locked

**Found by** a model's review of every request and usage function, after [a claim met an undo](claim-meets-undo.md).

| Function | Race | Effect | Fix |
|---|---|---|---|
| `expire_leases` | A gateway renews while the loop handles another lease | Its running requests became `failed` | The statement that locks the streams checks the lease again |
| `expire_leases` | A gateway renews while its hour-old lease is being deleted | The lease stayed, but its notices were deleted | They are deleted only with the lease |
| `replay_deliveries` | After a restore, a takeover issues the spool's epoch again, between the checks of the lease and of the epoch | The dead gateway's settlement ended the new owner's request | It locks first |

The other writers lock the stream first, or check only columns that never change, such as the tenant. The readers are single statements of
`STABLE` functions, and so have one snapshot.

`RowReader` reads NULL as 0. That is intended for the sums of an empty period, for `owner_epoch`, and for the columns of a deleted stream.
`billed_tokens` is tested for NULL, and `item_number` is checked against its range. No other column of these results can be NULL.

**Tests.** `OwnershipRaceTest` forces each race with a lock.
