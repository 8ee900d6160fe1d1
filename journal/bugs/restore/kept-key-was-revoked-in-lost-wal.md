# `--unverified-keys=keep` revives a key that was revoked in lost WAL

**Found by** an earlier review, by a model. **Still open.**

**Symptom.** All three ledger disks are lost before a revocation is archived. The restore refuses, and with `keep` the key works again.

**Cause.** No copy of the revocation is left. The window is 60 s, or as long as archiving fails.

**Considered, and not built.** Archiving each revocation before it is confirmed. While a repository fails, which is when the window is long, no revocation
could be confirmed, although it takes effect at its commit. `rotate-key` would then revoke the old key and withhold the new one. That breaks the promise that the
ledger continues without its repositories, for a case in which `revoke` is already safe. The manual now limits its promise to revocations that either copy has.

**Test.** `test_a_revocation_in_unarchived_wal_is_not_lost_silently` requires the refusal, and has the expected failure.
