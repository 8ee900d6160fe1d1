# The choices of a request skipped admission, prefilled their prompt again, and hid refusals

**Found by** the serving tester and the tester of open leads, both models.

| Symptom | Cause |
|---|---|
| After an orchestrator's loss, `n: 8` with 3,700 prompt tokens prefilled 29,900 tokens, and stalled for up to 10 s | Only a generation's first session could be a fork. All choices restarted at once, each routed by itself |
| Two full orchestrators went from 163 to 255 streams, and the others' mean gap from 47 to 65 ms | A fork that waited 3 s for capacity moved, and arrived as a recovery, which is always admitted |
| With `n: 8` and 80% refusals, the autoscaler saw a load of 1.19 instead of 6 | A request was offered once, but admitted once for each choice, replay and migration |

**Fix.** A start has a `StartReason`: new, recovery, choice or migration. It replaces the boolean `is_recovery` under the same field number. A choice keeps its reason until
its admission, wherever it moves, and moves only if another orchestrator has capacity.

The generations of a request form a `ChoiceGroup`. At every start, one that has neither a kept session nor pages to fetch forks from a choice that has computed the prompt. Without
one, it leads or waits for the leader's first token. So a new request, a resume, a failover and a move share one rule. Urgent migrations also go one at a time, and then fork.

A new request's admission counts its further choices, up to a quarter of the running streams. Counting all of them would refuse `n: 32` on any small orchestrator that is not idle.
Only new requests count as admitted.

**Rejected.** Holding back the siblings on the orchestrator: routing would still spread them, with a prefill on each.

**Cost.** Near capacity, a request with choices gets 503 earlier. After a failover, further choices wait for the leader's prefill and then replay their own output.
`moeserve_orchestrator_admitted_sessions_total` counts new prompts only. During an upgrade, the choices of a gateway of 0.8.0 do not wait for capacity.

**Open.** A slow reader's pause still replays the output of every choice.

**Tests.** `ChoiceGroupTest`, `FurtherChoicesCountUpToAQuarterOfTheStreams`, `test_choices_count_as_one_admitted_request` and
`test_choices_share_one_prefill_after_the_loss_of_their_orchestrator`.
