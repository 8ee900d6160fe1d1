# An import that could not write its output lost its keys

**Found by** the operator tester, a model.

**Symptom.** On a full disk, the import created 400 tenants and exited with 1. Its repeat exited with 0, and printed no key.

**Cause.** It committed before it printed.

**Fix.** It plans without a lock, prints and syncs the keys, and then commits. Printing inside the transaction would let a blocked pipe hold
the lock that revocations need.

**Tests.** `test_an_import_that_cannot_print_its_keys_changes_nothing`, `ImportPlanEqualsItsResult`.

**Cost.** A failed import may have printed keys that are not valid. Its error says so.
