# The generator deployed an empty password after a full disk

**Found by** the operator tester, a model.

**Cause.** A failed write left an empty file, and the next run reused every file that existed. Key pairs had the same fault, and
`openssl req` exits with 0 if it cannot write its output.

**Fix.** Each secret is written to a temporary file, synced and renamed. A secret of fewer than 16 characters is refused, with its path.

**Tests.** `test_no_secret_is_incomplete_after_a_full_disk` and `test_empty_secret_is_refused` in `test_deployment_generator.py`.
