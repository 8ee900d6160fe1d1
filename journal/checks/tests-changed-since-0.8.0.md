# Check of the tests and promises that lost lines since 0.8.0

A model that had written none of the changes read every removed line of `tests`, the unit tests and `docs/guarantees.md` between 163c810c and 321b17d6, with its replacement, except `durations.json`.
It ran only the two tests that it tried to restore.

## Looser

| Change | Verdict |
|---|---|
| `test_ledger_slow_clone.py` ignored the exit status of the clone | **Restored**: the status must be 0 exactly if the data directory exists, since a busy machine may fail an attempt |
| `abandoned_stream_test.cc` was deleted with the reports of abandoned streams | The bill is now the ledger's, which `test_immediate_next_turns_are_cached_under_load_through_other_gateways` and the rule `repaid_history` check. The **physical hit is lost**: the old test now finds 302 of 400 next turns, 50 ms after a close at the first token, that compute their prompt again, against 0. That costs CPU time and latency, and no test limits it |
| `test_next_turn.py` requires hits for half of its turns, and sends only the first turn to the same gateway | Looser. Its restoration is a separate change |
| `test_a_prompt_is_not_cached_before_its_bill_is_committed` allows two bills | Looser, for the [recorded reason](restored-checks.md). Its restoration is a separate change |
| While PostgreSQL is down, a capped tenant's tokens flow only to the end of a grant | The text promises less, but 0.8.0 also promised its cap in any outage, so it was contradictory. Two new rules bound the wait |

## A deleted mechanism

| Test | Mechanism |
|---|---|
| `prefix_credits_test.cc`, `CreditOfTheSourceFollowsTheNextTurnOnce` | `PrefixCredits` |
| Two tests of `scheduler_test.cc` | The heuristic that gave next turns a wait of 2 s. `WaitOfAnEarlierRequestDoesNotShortenThatOfANextTurn` still fails if the wait starts with the earlier request |
| `RaisesThePositionWithoutAnOwnerUnlessCancelled`, `ThePreviousReleaseGetsNoRefusal`, `RequestOfThePreviousReleaseCountsItsCheckpoints` | Calls that only gateways of 0.7.0 made |
| `MarkerCountsUntilTheServerRestarts`; `serves_kv_pages` in `generation_test.cc` and `gateway_group_test.cc` | The detection of members and orchestrators of 0.7.0 |

## As strict or stricter

| Change | Verdict |
|---|---|
| `cells_test.cc`, `routing_test.cc` | Stricter: 99% for 80%, three seeds for one, and two new expected failures beside the unchanged passing cases |
| `cap_checks.py`, `choice_checks.py`, `capped_tenants.py` | Stricter: the excess must be under one delivery that can have been the last, an upgrade no longer exempts a tenant, and completion and time rules apply |
| `time_checks.py`, `wait_checks.py`, `stream_checks.py` | The exemption for throttled logprobs is narrower. The new ones apply only to capped tenants and those with choices, which had no time rules |
| `delivery_bounds.py`, `run.py`, `check.py`, `record.py`, `conversations.py`, `ledger_faults.py`, `prefix_checks.py`, `quota_checks.py` | The same conditions, with further rules and faults |
| `ledger_checks.py` | Still an equality. It adds the replayed positions, and requires that no hit is billed |
| `schema_compiler_test.cc`, `test_imported_tools.py`, `test_structured_output.py` | Texts that moved from rejected to accepted are valid JSON for their schemas. A quoted marker no longer starts a call, so the forced texts are longer |
| `test_previous_orchestrator.py` | Stricter: the reference's tokens in place of a 503. A grammar may get either |
| `test_stream_limits.py`, `test_conversations.py`, `test_request_lifecycle.py`, `test_prompt_logprobs.py` | The former limit on the bill is now one on the orchestrator's hits, or the bill is exact |
| Restore tests with a marker in place of a weight; `test_pooler.py`, `test_restore_restrictions.py` | A restore now keeps each setting's last value, as the changelog says. The marker still identifies the target time |
| `test_restore_sequences.py`, `test_restore_bills.py`, `test_ledger_rollback.py` | Stricter: a lower bound for inexact usage, and two expected failures became requirements |
| `test_restore_failures.py` | Its new expected failure covers only a new assertion |
| `test_backup_object_storage.py` | A complete backup without info files is now moved aside, as documented, and the test requires its content |
| `test_deployment_upgrade.py`, `test_playbook_upgrade.py` | The cipher's error is in `test_backup_table.py`. The playbook runs with the default timeout and with backups |
| `RefusesLogitBiasThatIsNotFinite` | `0e999` now parses as 0, and `1e999` replaces it |
| The remaining files | Renamed fields, imports and added cases |

## A second check

Another model read the removed lines from 321b17d6 to 80c10490, and the changes of `cells_test.cc` and `cap_checks.py` and the two deleted files since 0.8.0. [Four further checks](restored-checks.md#checks-that-the-work-on-090-had-loosened) were restored.

| Change | Verdict |
|---|---|
| `abandoned_stream_test.cc` | **Looser**: nothing showed the lost cache hit. Its first case is back as a strict expected failure |
| `cells_test.cc` | **Looser**: seed 1 of the loss near capacity had to meet only 2.3 s. It has the whole target again. The rest is stricter |
| `test_previous_gateway_bills.py` repeats a conversation | The bill of the first served turn decides, so no wrong bill is repeated. A sporadic 503 passes. Any failed first turn was repeated too, and now only a 200 or a 503 is |
| `prefix_credits_test.cc` | Its mechanism is gone. `prompt_prefixes_test.cc` checks the match up to a difference, other tenants and the expiry. A paid prefix is no longer limited to one use |
| `cap_checks.py` | Stricter: no 401, and a smaller excess. It excuses an incomplete request after a 429 in any run with a lost disk, but 0.8.0 had no such rule |
| `test_a_standby_with_a_full_disk_does_not_block_a_failover` | Stricter, with the same timeout: a commit implies an election |
| `test_next_turn.py` | Restored: two cases require a hit for every turn, on alternating gateways |
| `body_budget_test.cc`, `test_large_body_is_formatted_off_the_event_loop` | Their mechanisms are gone. `large_responses_test.cc` bounds each turn by counting |
| The second draw in `grammar_matcher_test.cc` | Other exact masks, for a changed rule |
| The remaining files | Changed signatures, added cases, and expected failures that became requirements |

## A third check

Another reviewer, a model, read the changes from 4a259eef to c3a9da29, and found five looser tests. Its edits were applied, and not reviewed again.

| Test | Looser because | Now |
|---|---|---|
| `test_long_gap_names_the_paused_node` | A trial that names another pause was repeated up to ten times | Two trials. That is still looser than the one of 0.8.0 |
| `test_resume_cannot_claim_tokens_past_the_cap` | It resumes nearer to the cap, and without a race | The earlier case is back as a test that also accepts the retryable 429, which has its own expected failure |
| `ForwardClockStepExpiresNothing` | `AgeRequests()` replaces `is_outage()` | It checks the step with the product's function |
| `retention_store_test.cc` | Its requests ended 10 minutes ago | 5 minutes again |
| `SecondDrawDoesNotPostponeTheDecision` | Two masks were no longer compared | They are again |
