# A waiting prompt locked out other tenants, preempted them in vain, or slowed its own array

**Found by** the core tester and the stress tester, both models.

| Symptom | Cause | Fix |
|---|---|---|
| While one long prompt waited for a cold or damaged block, all other requests got 503 | Its later segments, which must not overtake the first, counted as active and filled the prefill window | They do not count once the call has been pending for 300 ms |
| While one replay waited for KV memory, all other tenants got 503, with 28% free | One flag made every request wait behind it | Only its tenant waits. Others pass it, until they hold 15% of the memory if the waiting tenant is small, so long prompts do not starve |
| One stream was preempted 12,000 times for a prompt that never ran | Victims were preempted one by one, before it was known whether all of them suffice | Victims are chosen first. Nothing else is admitted until their memory has gone to that prompt, and running streams grow before any admission |
| After those fixes, a later tester's replay was admitted and preempted 67 times in 29 s, and took 83% of all prefill | It took all free memory, so the next request of any other tenant preempted it | A replay of the largest tenant, if that holds over 15%, waits until it fits below the headroom. It can then reach the recovery timeout, which the loop kept restarting |
| That tester's replay of 30 tokens failed behind its own tenant's array, with 26% free | The whole tenant waited | A replay passes its tenant's waiting prompt if it is at most half as long |
| A stream in a preemption loop had no token and no error for 20 s, with a stall timeout of 5 s | Each admission restarted the timeout | An admission restarts it only if the request has had a token since the last one |
| An array of three long prompts failed on an idle cluster | Its preempted prompt counted as a prefill backlog, which paced the streams that held its memory, so the recovery timeout passed | Prompts that wait for memory are no backlog, and slow no stream |

A preempted stream still fails after `--recovery-timeout` if no orchestrator has memory for it by then. That is the documented limit.
It also applies if its tenant holds over 15% and smaller tenants keep the memory full: their requests pass the replay.
Holding them back would let one tenant with replays limit all others, so this stays a known issue.

In 150 simulated runs before the rule on the headroom, 7 of 305 preemptions for a waiting prompt still did not admit it at the next attempt. The likely cause is that running
streams grew before the victims' memory was free. In one run a stream was preempted 7 times without a token, above the test's bound of 5;
no preemption of that run was in vain. The other three seeded tests passed with all 150 seeds. CI runs the first 12.

**Tests.** `SchedulerTest.SegmentsBehindAStalledCallBlockNoOtherTenant`, `ShortReplayPassesItsTenantsPromptsThatWaitForMemory`,
`ReservationsTest`, `ReplayIsNotPreemptedRepeatedlyDuringItsPrefill`,
`GenerationTest.AdmissionsWithoutTokensDoNotRestartTheStallTimeout` and `tests/serving/test_kv_pressure.py`. In `liveness_test.cc`, the old code failed
`EveryWaitEndsByItsDeadline` with 6 of 12 seeds, and `ArrayCompletesAndLeavesFreeMemoryToOthers` with 3.
