# `--unverified-keys` also discarded final periods

**Found by** the reviewer of the tests, a model, by reading. The code was unreleased.

**Symptom.** A point-in-time restore needed `--unverified-keys`, as beside an empty repository. If its merge of the later final periods then failed, it
succeeded without their bills. Its only warning asked to repeat the revocations. With `revoke`, a failed merge also revoked keys that were verified.

**Cause.** A failed merge counted as one more reason for unverified keys. The other reasons are reported before the merge runs, so the operator had
passed the flag without seeing this one.

**Fix.** A failed merge refuses the restore. Only `--discard-unmerged-periods` waives that, and it changes no key. A refusal without any waiver would
block a restore that is meant to undo damage to those tables.

**Still open.** `--unverified-keys` still waives a failed export of those periods. I had left that, because the refusal without the flag names the
error and the final periods. The restore tester, a model, pointed it out too late for a fix. `test_a_key_choice_discards_no_readable_final_usage` is its
expected failure.

**Tests.** `test_a_key_choice_discards_no_final_period`. `test_restores_bill_each_request_once` now requires a refusal where it accepted the warning.
