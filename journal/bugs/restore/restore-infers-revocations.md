# A restore revived revoked keys, and deleted valid ones

**Found by** the operator tester, a model.

**Symptom.** Three cases:

- `up` derived a leaked key from the restored seed. The restore kept it, although the dump had it as revoked.
- A dump taken during an import lacked its 10,000 keys, and the restore deleted them. A repeated restore deleted keys too.
- The ids of keys that were revoked after the dump disappeared from `list-keys --include-revoked`.

**Cause.** The restore ignored `revoked_api_keys`. It took a missing key for revoked if its `created_at` preceded the dump, but that is the
start of a transaction. It also gave the ledger the dump's identity, so a repeat followed other rules.

**Fix.** A key of either copy is valid unless either has a record of its revocation, and the records are merged. The operator decides about a
key of which the ledger knows nothing. The ledger keeps its identity. Both kinds of restore share `restrictions.sql`. Only for a dump from
before 0.6.0, which has no records, does a key that its own ledger lacks count as revoked.

**Tests.** `test_restore_merge.py`: `test_a_key_seed_revives_no_key_that_the_dump_has_revoked`, `test_records_of_revoked_keys_stay`,
`test_a_key_that_commits_after_the_dump_stays_whatever_its_time` and `test_a_repeated_restore_changes_nothing`.

**Cost.** A dump that is newer than its ledger now needs `--unverified-keys` for its new keys, which were silently revoked before.
