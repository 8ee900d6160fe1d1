# Tests that could fail on a loaded or a fast machine

**Found by** the review tester, a model, by reading.

| Test | Cause | Change |
|---|---|---|
| `test_responses_checker.py` | One hedge makes executed calls exceed billed ones | The run that compares them has no hedging. A second run forces hedges with delayed calls (279 to 450 in three runs), under all other rules |
| `test_one_tenant_cannot_take_every_stream` | Admission may refuse its setup requests | No admission limits |
| `test_autoscaling.py` | Processes were counted before they were reaped | [An exiting process counts as exited](../control_plane/stopped-worker-still-has-pid.md) |

Three others needed no change. The exact good counts of `test_summary.py` and `test_dashboard.py` are judged against limits of 1,000 s. The fault
harness reads its last status at least 2 s after `COOL_DOWN_SECONDS`. The 5 s of `test_ledger_lease.py` are a documented promise.
The overload and autoscaling cases of `test_guarantees_workloads.py` depended on a product bug, the [starvation of resumes](../api/resume-starvation.md).

`test_unbilled_parsing_is_limited_per_tenant` was suspected too, and for a while allowed three bursts instead of one. That was weaker, and
nobody had measured the margin: the allowance serves 7 to 9 of the burst's 64 requests (8 runs), so only a machine seven times as fast would
serve all. It has one burst again.

`wait_for_segment()` also accepted pgBackRest's temporary file. A test that then made the repository unreadable lost that segment, and failed
once in CI. Polling without a delay repeated the failure. It now waits for the renamed file.

## Failures with 55% steal time

| Test | Cause | Change |
|---|---|---|
| `test_sdk_read_timeout_detects_a_silent_gateway` | It froze the expert hosts and then started Node. That took over 1.5 s, so the request got 503 | Slow expert calls hold the stream open. `test_sdk_ignores_keep_alive_comments` had the same race |
| `test_long_gap_names_the_paused_node` | The machine also paused the gateway for 336 ms, which then logged `gateway_pause`, as documented | A trial in which another node logs a pause is repeated, up to ten times. The lines must now name the trial's request |
| `test_twenty_wake_cycles_leak_nothing` | [A product bug](../serving/collapse-blocks-host-event-loop.md) | None |

## Changes that a later review, by models, judged looser

| Test | Why it had changed | Now |
|---|---|---|
| Four tests of `test_spool.py` lost their admission limits | A refusal was suspected by reading | They have the limits again |
| `wrong_text` let any truncated output end inside a stop string | [A cancel now sends its withheld text](../api/cancel-reads-as-success.md) | Only a cancelled output may, with exactly the text of its tokens (`test_stop_string_checker.py`) |
| `CheckpointsOfEveryTokenArePaced` allowed more writes in total | [The interval starts at the report](../ledger/stale-checkpoint.md), so the old total no longer holds | It also checks each interval against 800 ms, with no allowance |
| `LongerCachedPrefixIsWorthMoreDelay` was removed | At 0.5 s it required [a cache miss that the tenant pays for](../serving/next-turn-routed-away.md) | It is back, at 5.5 s |
