# Only the previous release runs during an upgrade

**Problem.** 0.7.0 ran beside 0.5.0 and 0.6.0, and had a procedure for 0.4.0. Only one of those upgrades had a test. Two bugs were in
the old programs, where no fix could reach them: a 0.6.0 gateway mixed two seeds in a repeated array (O26), and its tenant changes
deadlocked with an import (O49). The switch of Patroni's API to TLS also left a way to send its password in clear text.

## Refusing the older programs

A program refuses a ledger whose table `migrations` has a version that it does not know. 0.6.0 knows 14 and 0.7.0 knows 17.

| Option | Result |
|---|---|
| Only drop the old functions | 0.6.0 starts and serves, fails on listings, and keeps both bugs |
| Record the new migrations in `migrations` | 0.7.0 refuses the ledger too |
| Add the version 17 to `migrations` | Chosen. 0.6.0 prints `the ledger has schema version 17, but this moeserve supports at most 14; upgrade moeserve`, and 0.7.0 works |

The check runs for each new connection. So a 0.6.0 gateway that is running during the migration continues until it reconnects.

## Deleted

| Code | For |
|---|---|
| Four SQL functions, the pause of archiving, and the "original" row of `leadership` | 0.5.0 and 0.6.0 |
| `detached_request_ids` | 0.6.0 |
| The controller's and the dashboard's fallbacks for missing report fields | 0.5.0 and 0.6.0 |
| `prepare-rewind`, and the switch of Patroni's API to TLS | 0.6.0 |
| The wait for a leader with `synchronous_mode`, and the hints for `load-balancer` and protocol version 1 | 0.4.0 |

In `src/` and `deploy/`, that deleted 197 lines and added 77.

Some things stay because 0.7.0 reads them: the tag `supports_api_tls`, without which its members turn TLS off, and `optional` on
fields whose absence it interprets. `LogitAdjustments.prompt` needs a new protocol version. Readers of stored data all stay.

## What failed

Dropping a `NOT NULL` column looked harmless, since no supported program reads it. But a point-in-time restore to a time before
the upgrade copies the newer ledger's tables into the older schema, and failed on the missing column. Only the new
`tests/deployment/test_deployment_upgrade.py` found that: it starts a deployment with the previous release's generator and program, upgrades it,
and restores its first backup.

## The rolling upgrade from 0.7.0

The fault harness upgraded ten nodes under load. With capped tenants and suspensions, seed 4 had 14 violations: gateways of 0.7.0
answered a suspended tenant with 409 `idempotency_key_reused` or 410. The ledger's new access check returned a refusal as a result row,
and 0.7.0 takes every such row for an earlier request. Unchanged result columns had not been enough, since a row had gained a meaning.

| Option | Result |
|---|---|
| Raise an error for such a caller | It fails the whole batch, with other tenants' requests |
| Skip the check for a caller that omits the new arguments | Chosen. That gateway checks keys and suspensions itself, as it did before the upgrade |

The same seed then had no violation, and neither had seeds 3 and 5. `AccessCheckTest.ThePreviousReleaseGetsNoRefusal` covers it.
