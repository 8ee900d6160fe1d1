# Independent check of access, delivery evidence, retention, quota shares and encryption

A model that wrote none of this code read the changes since 0.7.0 and tested them on real processes.

## Found and fixed

| Bug | Cause | Test, which failed before |
|---|---|---|
| Four graceful restarts of two gateways sent 34 429s to a tenant with 13 of 20 streams. Now there are none | The table lists an exited gateway for 250 ms, and its share stayed unused. A draining gateway now counts only while it is connected | `test_drained_gateway_leaves_no_share_unused` |
| `usage_is_final` stayed false for good after a gateway restarted during an outage | Compaction deleted a spool without records, and with it the lease in its name | `test_usage_becomes_final_if_the_owner_restarts_during_an_outage` |
| Strict X.509 verification, Python's default from 3.13, refused the metrics certificates | The authority had no key usage. It cannot be rotated later | `test_a_metrics_certificate_is_no_credential_of_the_ledger` |
| The generator accepted two repositories with one path, which pgBackRest refuses | Each was validated alone | `test_backup_table.py` |

## Found and left

After a crash, a gateway's share stays unused until the controller lists it as unreachable, as docs/limits.md says. Four kills sent 56 429s to the same
tenant, each within 0.6 s. Without a controller the share stays unused. A closed connection does not tell a crash from a partition.

## Tried without a finding

| Area | Trial | Result |
|---|---|---|
| Spool replicas | 25 outages under 24 clients that resume and cancel, on 3 gateways and 2 orchestrators. In them, 15 gateways were destroyed with their spools (5 after an orchestrator was killed), 5 killed and 5 frozen | 838 requests. No bill exceeded the tokens read, or lacked more than one besides those of a destroyed gateway's last 2 s. Usage equalled the sum of the records, no final usage changed, and the replicas emptied |
| A live owner | A gateway that was cut off from the ledger froze for 3 s, so its 6 records were handed off | All 6 streams completed, and were billed once |
| Access | 96 requests, arrays, resumes, keyed repeats and rereads, directly after a rotation, suspension or deletion on another gateway | None got a token, and no request was recorded |
| Retention | A migration beside running 0.7.0 gateways with long values, then a restart without flags. A 0.7.0 gateway with a retention of 1 s beside new ones. 10 values for the command | The long values were kept, nothing was deleted or finalized early, and invalid values got errors |
| Quotas | 25 bursts of 14 of 24 streams at one of 3 gateways. A rate quota over 4 restarts. A 0.7.0 gateway beside 2 new ones | No 429 within the quota, and at most 21 streams of 20 |
| Admin API | 21 calls with edited states and unknown fields | As documented |
| Upgrade | The new generator on the output of 0.7.0, with 7 `[backup]` tables | Secrets were kept |
| Earlier bugs | 35 reproductions | None showed its bug |

PgBouncer, `--require-tls`, wrong clocks, an empty replacement ledger and the resume window after a 429 were reviewed, but got no new trial.

## Edited tests

Those of these areas are as strict as before, or tested deleted support for programs before 0.7.0. Two follow a changed promise: a silent peer now reduces
a quota, and a cancel of a frozen owner's request is marked as provisional instead of being expected to be exact. The test of a lost spool now waits the documented 2 s.
