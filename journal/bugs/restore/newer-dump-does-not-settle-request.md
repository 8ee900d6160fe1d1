# A newer dump did not settle a request that an older one had as running

**Found by** the third operator tester, a model. 0.8.0 has it too.

**How it showed.** After an older and then a newer dump were restored into a new ledger, a settled request ran again and ended as `gateway_lost`. Its grant gave 429 at 354,000 of 400,000 calls. The bill was right.

**Cause.** The union preferred the backup's record only if that was `completed` or `cancelled`.

**Fix.** It also prefers one that an owner has settled as `failed`, over one that is running or `gateway_lost`. The ledger keeps its own if it has continued the request: with more tokens, a higher epoch,
a pending cancel, or an owner that renewed its lease after the backup. A prompt that either copy has deleted stays deleted.

**Rejected.** The higher epoch alone. A deleted stream has none, and after a loss both copies issue the same epochs, so it would end a live resume.

**Cost.** One more join of the loaded records.

**Tests.** `test_a_newer_dump_settles_a_request_that_runs_in_an_older_one`, `test_restore_settlements.py`.
