# A primary whose `postgresql.conf` was emptied confirmed commits alone

Found by the member tester, a model. `edit-config` on a full disk left that file with 0 bytes. When the primary was later cut off, it confirmed
commits without a standby for 5 s, and 102 of 403 requests that had got 200 were gone after the failover. Every disk was intact.

## Cause

Patroni rewrites the file in place, and does not retry. It had the only copy of the safe value of `synchronous_standby_names`. The fence revoked its admissions
by `ALTER SYSTEM RESET`, which then gave the empty list, and clients took an empty list for a ledger of one member.

## Fix

- The fence and the promotion hook write the member's own name. The monitor stops a primary whose list is empty. It does not repair the list, since a
  transaction could then see a list before and after a commit that had not waited.
- A member's command line has `moeserve.requires_standby=on`. There, `Connection` checks the list in each transaction and again after its commit, in the same
  round trip. The first check alone is not enough: a reload that empties the list ends all waits as a success.

The command line cannot hold the list itself, since it would override the admissions. Patroni's `cluster_name` would have marked 0.8.0's members too, but an operator's own
server may have the same name.

## The same mistake elsewhere

| Lost | Effect before | Now |
|---|---|---|
| Room for `ALTER SYSTEM` | The fence retried, and the primary kept counting its standbys | The fence stops the server |
| `postgresql.conf` of a standby | Its hook's reload gave the empty list, before the promotion | The hook writes the list |
| `ssl`, `archive_command`, `log_error_verbosity` | A reload turned TLS and archiving off, and let errors quote prompts | They are on the command line |
| A configuration file that is missing or malformed (found by a second tester, a model) | PostgreSQL ignored each reload, so neither an admission nor a revocation had an effect | Each change checks `pg_file_settings`. A candidate yields, and a primary stops |
| The time of an accepted loss | Only the candidate had it, so a failover before the next maintenance dropped it | Each member that keeps its data gets it |
| `pg_hba.conf`, `patroni.yml`, `standby.signal`, the wrappers, an epoch's file | By reading: access is refused, the file is written again before each start, or the data counts as superseded | Unchanged |

An emptied file stays empty until Patroni next writes it, so WAL sizes and timeouts have PostgreSQL's defaults after a reload.

## Tests and cost

`test_ledger_lost_settings.py` and `AMemberWithAnEmptyStandbyListConfirmsNoCommit`. The same fault now loses 0 of 876 requests.
Each transaction on a replicated ledger runs one more statement; see [the design](../../design/commit-watermark.md) for the time.
