# A rotation missed a key that a restore had discarded

**Found by** the ledger tester, a model.

**Symptom.** A restore discarded a key. The tenant's keys were then rotated, and a second restore, to a time at which the key existed, made it
work again. Revoking it by its id got 404.

**Cause.** Rotations, revocations and deletions recorded only the keys in `api_keys`, while the second restore took the discarded key as verified.

**Fix.** A restore stores each discarded key with its tenant's name, and those three changes record its revocation too.

**Test.** `test_a_revocation_covers_a_key_that_a_restore_discarded`. The model of `test_backup_sequences.py` had the same mistake.

**Cost.** A rotation reads `discarded_records`, which exists only after a point-in-time restore.
