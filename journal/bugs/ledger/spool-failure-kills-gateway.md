# A failed spool file system killed the gateway

The documents admitted it, and the delivery tester, a model, showed it by shutting down an XFS image: SIGBUS ended every stream.

**Cause.** Records were stored through a shared mapping, which can report an error only by a signal.

**Fix.** They are written with `pwrite`. An error is logged, and the gateway continues: the ledger still gets checkpoints and settlements,
so bills stay exact unless the gateway dies too, which equals a lost disk. [delivery-spool.md](../../design/delivery-spool.md) assumed that such a
gateway has to stop, but stopping destroys the evidence in its memory. A SIGBUS handler that replaces the mapping was rejected as fragile.

A file system that blocks, as under `fsfreeze`, still pauses the gateway, which clients handle as a frozen one, and bills stay exact. That is the
expected failure in `test_blocked_spool.py`. No direct write avoids it. On frozen ext4 and XFS images, a store into a dirty mapped page blocked too,
and so did `pwritev2` with `RWF_NOWAIT`, which ext4 does not even support. These other designs were considered, and none was built:

| Design | Why not |
|---|---|
| A writer thread | A record would no longer survive the process at once, so every kill would lose deliveries that the gateway knew of. That trades a pause for a wrong bill |
| The same, and the event loop waits for it with a timeout | Two context switches for each token, and every stream waits whenever that thread lacks a core |
| Records in shared memory, copied to the disk by a thread | A container's restart discards that memory, though its volume survives |

**Cost.** 1.5 µs for each record instead of 0.2, by the measurement in that entry.

**Test.** `SpoolTest.SurvivesFailedWritesAndRecordsAgainAfterwards`.
