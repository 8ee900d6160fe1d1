# The last changes before 0.8.0

An independent review of 280a0130..e709aeb2, on 10 cores of a machine whose load average was 27 to 62. It found no wrong token, wrong bill or lost request.

## Runs

| Change | Attempt | Result |
|---|---|---|
| Batched settlements | 2,280 random batches, takeovers, cancels and expiries on two databases. One had the old functions and got each item alone, in the order of ids and epochs | Equal results, rows and usage |
| | 10,009 such calls from eight connections on the same 12 requests at a time | No deadlock. The usage equals the sum of the bills |
| Migration 027 | `faults.run --upgrade-from` 0.7.0, seed 71, with caps and suspensions | 1,968 accepted requests, no violation |
| Paced accepts and maintenance | `--nodes 10`, seed 72, 40 faults, with caps, choices and constraints | 4,430 accepted, no violation |
| `commit_delay` | `--deployment`, seed 73, 30 faults | 1,175 accepted, no violation |
| One relayed call at a time; drains | Seed 74, 24 cut links, drains, kills and freezes | 16,009 accepted, no violation |
| Urgent migrations | One of three orchestrators stopped for 30 to 150 ms at a time. 24 clients with `n`, schemas, penalties, cancels and resumes | 32 urgent moves; 19,685 tokens equal the reference. 22 of 8,255 gaps were still over 500 ms |
| | All orchestrators, and then all expert hosts, throttled | No move, although 20 to 31% of the gaps were over 500 ms |
| Long-gap logging | The same clients with AddressSanitizer, and 14 kills and drains of gateways and orchestrators | 18 urgent moves, no sanitizer report |

A batch now applies several items of one request in their order; the old function applied a plain checkpoint first.

## The cost of the later gap limit

A network whose round trips alone exceed the limit now refuses requests during an orchestrator's first 48 passes. That is now a known issue.
One simulation each, from idle, with `--layout both-roles --machines 7 --gateways 2 --cores 8 --gap-limit 0.12 --delay-sigma 0.1`:

| Delay each way | Refused at 20 requests/s | At 40 | Last refusal |
|---|---|---|---|
| 3 ms | 0 | 39 | 9 s |
| 5 ms | 1 | 269 | 12 s |
| 10 ms | 264 | 729 | 25 s |

## Changed tests

| Change | Strictness |
|---|---|
| The load generator reads a bill again until it is settled (111297b1) | The bounds are the same. A bill that is too low now passes if it is corrected within `--check-timeout`; a final one is not read again |
| A refusal with `--deployment` may take 11 s (b7a611ff) | **Looser** than 6 s. It matches the documented 10 s |
| A withheld prefix of `<tool_call>` counts like that of a stop string (b7a611ff) | Looser, for cancelled requests with tools. `docs/api.md` states it |
| The 401 of a new key; validation of JSON | Stricter |
| The playbook's upgrade has the default ledger timeout (a8de09e5) | Stricter. It passed three times side by side, but a switchover that outlasts that timeout on a busy machine would fail it |

The new unit tests passed 10 or 15 times each, the new cluster tests 4 times (`test_long_gaps.py` 40 times), the runner's tests twice, and all 178 simulation tests once.

## Not checked

The kernel has no netem, so slow networks were only simulated. Idle links and the reports of abandoned streams differ only with groups of gateways, from 42 orchestrators on:
those changes were read, and only their own tests ran. No run had time rules, so the delay of overdue acknowledgements was not measured.

The first full test run then failed `test_long_gap_names_the_paused_node[expert-host]`: the freeze fell into a block load, which is a cause of its own. The test now loads its blocks first, with the same assertions.
The second failed `test_status_command_prints_table_and_json`, on the controller's row. Waiting for that row still failed once in 147 runs, and I kept no output of it. By the code, a gateway's first heartbeat can precede the controller's identity, so that the row has no release yet. The test now waits for the release, with the same assertions.
