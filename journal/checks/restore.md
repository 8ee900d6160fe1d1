# Independent check of the restore as a union

A model that had not written the union tried to break it, on cores that were heavily overloaded.

## Found

| Bug | Effect | Outcome |
|---|---|---|
| The backup had a tenant as deleted, and the ledger had brought it back with a new key | The restore set `deleted_at` again, so maintenance purged the prompts and tokens of the later requests | Fixed: the tenant is only suspended. `test_a_deletion_in_the_backup_spares_the_content_of_later_keys` |
| The restore came between the deletion of an array's last payload and the next roll-up | The shared payload was copied without the row that deletes it, so it stayed for good, and counted toward the tenant's limit | Fixed: `test_a_shared_payload_is_deleted_with_its_last_request` |
| The ledger had lost `payloads` | The restore deleted the backup's payloads too | Fixed: `test_a_restore_brings_back_lost_payloads` |
| Damage removed a request's record but not its usage | The record returns with the backup's count, and a resume bills later positions again: 16 tokens for 9 | Open: `test_a_request_whose_record_was_deleted_is_billed_once` is an expected failure. The usage has only sums, which do not tell whose tokens they are |

## Tried

- **Under load:** six runs of 35 or 45 s with two gateways, eight clients and about 1,660 streamed, resumed, cancelled, keyed and array requests, with a
  capped tenant and a finality delay of 4 s. Two had a retention of 10 s. They had 25 restores of random earlier dumps, 13 killed gateways, key rotations,
  and four emptied ledgers that took an older and then a newer dump. No restore lowered a bill or revived a key. Where records were kept, usage equalled their sum.
  The cap of 400,000 calls was passed by at most 8,284, less than one array. Requests were billed too little only in runs that emptied the ledger, whose last dump lacks
  the latest commits, and once by one token in a run with killed gateways. One final period read differently after its usage by second had expired, which rounds its bound.
  The first two runs checked bills before the leases of killed gateways had expired.
- **Damage:** 14 tables were dropped, one at a time. Each restore succeeded with the same usage; two needed `--unverified-keys`.
- **A dump that 0.7.0 took of the same ledger**, with a capped stream that was resumed after the upgrade: six restores, four of them killed, and a seventh changed no usage,
  record or key, and an idempotency key still found its request. A stream whose payload neither copy has answers 500.
- **A million requests**, none of them final, 900,000 in the dump: 116 s, of which the server's CPU time was 56 s. It used 61 MB of private memory and 1.5 GB of temporary files.
  The usage was unchanged. The ledger is down for that time.
- **`test_restore_sequences.py` does not hang.** Its six cases passed in 61 to 118 s each, at a load average above 100 on 32 cores. PostgreSQL's JIT makes no difference to a small restore.

## Earlier reproductions

Of 23 scripts for bugs of 0.6.0 in administration, backups and restores, 21 pass. Those with a repository ran as copies that set `cipher-type`, which is now required.
Three more follow the union: a request that completed after the dump stays `completed`, later requests are listed after the first of two restores,
and replaced hosts pass `--unverified-keys=keep`. Two missed the 60 s of `accept-data-loss` with seven deployments on four cores, and passed with two.
The script that restores another ledger's dump under traffic is now refused, as documented. The one for a migration behind a dump was not run.

## Edited tests

The edits that replace a rewound bill with a rewound weight still prove the target time, and now also require every bill. The tests of undoing another ledger's dump
and of the warning about sums went with their mechanisms. One case of the sequence test, `expired-lost`, checks only bounds, as the design entry says.
