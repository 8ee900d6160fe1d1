# A dump with one changed bit replaced the ledger's functions

**Found by** a second restore tester, a model. 0.8.0 has it too.

**Symptom.** The restore exited with 0. Afterwards three requests cost 106,360 calls in place of 1,504, or every request got 503.

**Cause.** The format of `pg_dump` has checksums only in its compressed rows. A dump of the current schema keeps its own functions.

**Fix.** `moeserve backup` appends a chained SHA-256, which `pg_restore` ignores and `moeserve restore` verifies first.

**Cost.** One more read of the dump in each command.

**Not covered.** Dumps of earlier releases have no checksum. Their migration replaces all functions, but not their defaults and indexes.

**Test.** `test_a_dump_with_a_changed_function_is_refused`.
