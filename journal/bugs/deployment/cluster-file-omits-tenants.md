# A key rotation dropped later tenants from `cluster.json`

**Found by** the operator tester, a model.

**Symptom.** After `up --tenants 8`, a rotation for `tenant-4` and a restart without that flag, the file lacked `tenant-5` to `tenant-7`.

**Cause.** The listing ended at the first derived key that was not valid.

**Fix.** It ends at the first missing name.

**Tests.** `test_a_rotated_key_hides_no_other_tenant`.
