# Restoring a dump without reviving keys

## Problem

The restore of 0.4.0 was a recipe around `psql`. It connected to the URL's first host, even a
standby. It also replaced `api_keys`, so a leaked key that had been revoked since the dump worked
again.

## Where revocations come from

| Option | Verdict |
|---|---|
| A table of revoked hashes | Misses every revocation made before the upgrade, which only deleted the row |
| Revoke every key at each restore | Safe, but locks out all tenants when the ledger knows better |
| Compare the dump with the ledger that it replaces | Chosen. A key that only the dump has was revoked. It works on every released schema |

The comparison means nothing in another ledger. Tenant names cannot tell the two cases apart, since
every `moeserve up` creates `tenant-0`. PostgreSQL's system identifier is not in a dump. The time of
migration 1 is in every dump, has microsecond resolution and survives restores, so it identifies a
ledger.

For another ledger, either default does harm. Keeping the keys revives revoked ones. Revoking them
cannot be corrected by a second run, which takes them for known revocations. So the command refuses
until the operator chooses. The check runs inside the transaction, after the load; a large dump is
therefore refused late.

A dump can also be newer than its ledger, after a rollback. A key of the ledger that the dump lacks
is kept only if it was created after the dump's last lease renewal and newest key. Ambiguous cases
end as revoked or suspended, and the report shows them.

Both inferences from a missing key proved wrong. The restore now uses
[records of revocations](../bugs/restore/restore-infers-revocations.md), and compares only for dumps from before 0.6.0.

## One transaction

- `pg_restore --clean` drops only what the dump has, and leaves the objects of later migrations.
- `pg_restore | psql --single-transaction` commits at end of input, also when `pg_restore` has died.
- A temporary SQL file needs disk space for the uncompressed ledger, prompts included.

The command therefore owns the pipe to `psql`, and writes `COMMIT` only after `pg_restore` has
succeeded. `psql` takes a cancelled replication wait for success, so the command then confirms the
result with a [replicated read](replicated-results.md), on a connection that it opened before.

`DROP SCHEMA` locks tables in its own order and could deadlock with a gateway. A surviving session
would also run new statements on an old schema. The restore locks `migrations`, which each new session
reads first, and terminates the existing sessions.

With three members and four clients streaming, 15 of 15 restores of a nearly empty ledger succeeded,
in 0.26 to 0.33 s. Of 2,070 requests, 2,032 completed and 38 ended with a retryable error. Large
dumps were not timed.
