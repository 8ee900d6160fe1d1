# `--unverified-keys=keep` revives a key that was revoked in lost WAL

**Found by** an earlier review, by a model. **Still open.**

**Symptom.** All three ledger disks are lost before a revocation is archived. The restore refuses, and with `keep` the key works again.

**Cause.** No copy of the revocation is left. The window is 60 s, or as long as archiving fails.

**Attempt.** On three members, a script revoked a key, switched the WAL segment and waited for its archiving, as a gateway would before it confirms. Then all disks were deleted, and the ledger was restored with `keep`.

| Repository | Commit | Archiving | The key afterwards |
|---|---|---|---|
| Healthy | 23 ms | 0.22 s | 401 |
| Failing | 23 ms | Not within 20 s | 200 |

So while a repository fails, which is when the window is long, no revocation could be confirmed, although it takes effect at its commit. `rotate-key` would revoke the old key and withhold the new one. That breaks the promise that the
ledger continues without its repositories, so it was not built. The manual names `check-archive`, which does the same on request.

**The promise cannot be unconditional.** A ledger that is lost after its last dump leaves the same dump with or without a later revocation, so `keep` must treat both alike. Only `revoke` is right in both.

**Test.** `test_a_revocation_in_unarchived_wal_is_not_lost_silently` requires the refusal, and has the expected failure.
