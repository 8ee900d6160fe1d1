# Check of pairs, choices, keyed requests in a failover, and prefix moves

A model that had written none of these changes read them, and ran them on real processes. It found no wrong token, lost request, crash or
deviation from the billing formula. All runs shared three cores of a busy machine, so they say nothing about latency.

## Found

**Mirrors kept KV memory from a long prompt.** The follower dropped them only above 60% of reserved memory, and a reservation that fails does not raise
that fraction. With a mirror in 40% of the memory, a prompt that needed 70% waited until the mirrored stream ended. Mirrors now also end when a sequence waits for memory.
`test_mirror_yields_its_memory_to_a_long_prompt` failed before. Its first version passed without the fix, because the prompt fitted exactly, and failed
with it, because the gateway chose the stream's owner. It now sends four longer prompts.

**A prefix move whose fetch failed raised the bill.** Three orchestrators served 200 streams of 12 tenants, of which 120 had one prefix of 256 tokens.
A firewall rule dropped new connections to the orchestrators, so gateways reached them but they did not reach each other.

| | Requests | With fewer cached tokens than were billed before |
|---|---|---|
| With the rule | 1,128 | 27, one for each failed fetch |
| Without it | 1,704 | 0 |
| 0.7.0, with the rule | 1,156 | 0 |

The gateway judged only by its own link whether the source could send pages. "Return a moved request to its prefix after a failed fetch" came after these runs.

**The checker of choices took a 401 for a violation,** when a gateway had been cut off from the ledger before the tenant's creation. Its author had fixed that meanwhile.

## Tried

The load for pairs had shared prefixes, next turns, cancels and resumes, and compared all tokens with the reference's. The load for choices drew `n`, `echo`, `logprobs`, `prompt_logprobs`,
`max_tokens: 0`, stop strings and missing seeds, with keyed repeats, resumes and cancels on two gateways. It compared choices, bills and the tenants' totals.

| Case | Size | Result |
|---|---|---|
| Pairs among 3 workers with 8 MiB of KV memory; pauses, drains and kills of both roles | 896 requests, 16 faults | Passed. Every drain exited with 0 |
| Namespaces with a round trip of 4 ms; also 4% packet loss | 463 requests, 12 faults | Passed. The run did not read the offload counters |
| The same network with `auto`, a gap limit of 0.12 s and 32 streams; then idle | 181 requests, 10,846 offloads | Passed. No resident weights or reserved KV memory, and at most 0.5% of a core per process |
| Random imported models with 1, 2, 3 and 5 layers, with pauses | 955 requests | Passed. One layer is never offloaded |
| A trained Granite model, with pauses | 10 requests, 505 offloads | Passed |
| The partner's expert host, or both of its processes, replaced by 0.7.0 under load | 315 requests | Passed. Offloads stop |
| The fault harness with `--workers 4 --pairing=always`, conversations, constraints and choices | 950 requests and 275 with choices, 45 faults | Only the 401 above |
| Choices, with paused, killed and drained orchestrators, and a ledger frozen for 2 to 7 s | 2,332 requests, 19 faults | Passed |
| The same on 3 paired workers with a `--memory-budget` of 9 MiB | 168 requests, 8 faults | Passed |
| Keyed requests during an outage that outlasts their wait | 8 requests | All got 503. No token, no bill, and no cached prefix afterwards |

## Not tried

A sanitizer build, five workers, `auto` with a small `--memory-budget`, and keyed requests during a failover of a replicated ledger. Slow readers ran only within the fault harness.
