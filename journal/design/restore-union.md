# A restore is the union of two copies

## Problem

A restore rewound bills and keys, and then rebuilt some of them: final periods by a merge, and revocations through a side table.
33 of 212 bug entries name a restore or a dump. Six bugs were open:

| Bug | Effect | Test that failed before |
|---|---|---|
| O2 | After damage to one usage table, `--unverified-keys` dropped all later final periods | `test_damage_and_a_key_choice_discard_no_readable_usage`, first as `test_a_key_choice_discards_no_readable_final_usage` |
| O3 | Usage of open periods was discarded, and lowered caps were raised | `test_a_restore_keeps_the_usage_of_open_periods`, `test_a_restore_raises_no_cap` |
| O16 | A discarded backup, restored after retention, left calls unbilled: 2,288 of 3,436 were billed | `test_requests_keep_the_bills_of_different_branches` |
| O17 | Another ledger's dump changed a final period from 956 to 1,528 calls | `test_another_ledgers_dump_needs_a_ledger_without_usage` |
| O29 | `--unverified-keys=revoke` missed the keys after the target | `test_the_choice_to_revoke_covers_the_keys_after_the_target` |
| O30 | A revocation in unarchived WAL was lost without a flag | `test_a_revocation_in_unarchived_wal_is_not_lost_silently` |

The first five have one cause. Each restore created a second history, which the next restore had to reconcile with the first.

## Options

Only the last was built. The sizes are estimates for 100 million requests a day and 400 tenants.

| Option | Size | Verdict |
|---|---|---|
| A log with an id for each roll-up, united by id | Up to 17 million items a day, 250 GB a year | Two histories that both bill a request that ran at the backup have different ids for the same tokens, so the union bills them twice. A correction needs each request's bill anyway. Logs that are seeded from two old copies share no ids |
| A permanent log of each request's bill | 1 TB a year, and one more write for each request | Exact in every case, at a cost that every ledger pays for an event that most never see |
| Either log, also as files in each repository | | Saves the second replay, but is a second archive with its own gaps |
| The tables that exist are the log | Nothing, until a restore | Chosen |

`requests.billed_tokens` already only grows, and is keyed by id. `revoked_api_keys` and `tenant_deletions` are already append-only.
So nothing needs seeding, 0.7.0 gateways write the same facts, and the SQL runs on an unmigrated base backup of 0.6.0.

## Design

`deploy/ledger_member/union*.sql` runs in both kinds of restore, with the replaced ledger in the schema `previous`.

- **Nothing is rewound**, so a readable ledger contains all its backups, and there is no second history. Running requests keep their owners.
- **Requests** are united by id, with the maximum of the tokens.
- **Usage** of one tenant and creation time is the largest of three lower bounds: each copy's usage, and the sum of the united bills.
  It cannot be too high. What is not posted yet goes through `usage_deltas`, so it is an adjustment if its period is final.
- **Two histories arise only from a loss.** `restores` has one row for each restore, and a row that only one copy has marks where their
  final periods may differ. From there the ledger's figures stay. Before it the backup's do, which repairs damage, unless the ledger has more calls.
- **`retained_bills`** keeps for good the bills that are raised after a restore, of requests created up to the end of its quarter of an hour.
  Only those can share a bucket with the lost history. With them, the lost ledger's dump gives the exact sum after retention.
- **Each table is exported by itself**, so damage to one hides no other. Lost rollups are rebuilt from the bills, and lost records leave the usage.
- **The end of the WAL must be proven** by etcd's confirmed position. Before, up to a segment beyond the archive, or no position at all, counted as no loss.

The second replay stays, since the later facts are only in the WAL.

## An accepted loss

`accept-data-loss` wrote no row in `restores`, so no bill was retained after it. The command cannot insert one in time: gateways reach the new primary
as early as it does, and it may be interrupted. The hook cannot either, since it runs on a standby. So the hook sets a server parameter, which precedes
every transaction of the new timeline. The trigger honors it, and the next maintenance turns it into the row.

## Wrong guesses

- I first added to each copy's usage what the union had raised its requests by. That overbills: once an older dump has brought back a
  request with 2 of its 9 billed tokens, a newer dump adds the 7 again. Plain maxima have no such case.
- I assumed that the backup may always decide its own final periods. A backup that was taken after damage would then lower them.
  `find_fork_time()` now compares the sums of each quarter of an hour.
- The first alignment of the two schemas emptied a table that lacked a NOT NULL column. Migration 22 drops one from `archive_state`,
  so a target on 0.7.0 would have lost the retention bound. An upgrade test's author, a model, noticed it by reading.
- A target on 0.7.0 has no shared payloads, so copying the common columns would have truncated prompts. They are now joined first.
- A record that damage had deleted came back as the backup had it, while the usage kept its later tokens. A resume then billed 1,998 tokens for 1,000.
  Sharing the excess among a second's records is a guess, so the restore ends the resume window of those that only the backup has, wherever
  the ledger's usage exceeds the united bills. Late reports of a running owner are still billed.

## Cost

| | |
|---|---|
| Code | 793 lines added, 967 deleted |
| Tests | 771 lines added, 1,034 deleted |
| A settlement | One trigger call with an index lookup. Three alternated runs of 20,000 on busy cores: 143, 126 and 152 µs without it, and 135, 139 and 161 µs with it. The noise exceeds the difference |
| A restore | 170 B for each retained bill: up to 460 MB at 3,000 requests/s. With 220,000 requests to unite, 19 s for a dump and 27 s for export and union, once each on busy cores |

## What remains

[A later design](restore-checks.md) addresses the last two.

- No restore lowers a bill, so none undoes a wrongly raised one.
- After several losses, a bucket whose records are past retention gets the
  larger sum. That omits calls if each copy has some that the other lacks. `test_restore_sequences.py` requires exact bills in five
  of its six cases, and only the bounds in that one.
- A backup's request whose accept the ledger has undone comes back as `failed`, with no calls.

## Cost on `peak`

The median CPU time of gateways and ledger changed by −3%, with overlapping ranges; [design/costs-on-peak.md](costs-on-peak.md) has the runs.
