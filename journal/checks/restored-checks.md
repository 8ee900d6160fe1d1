# Checks that 0.8.0 had loosened

A review by a model compared every test of 0.7.0 and 0.8.0. These checks have their earlier strength again. One that fails is a strict expected failure.

| Check | Loosened to | Now |
|---|---|---|
| Loss of a worker near capacity | Seed 1 of 3 | `KnownIssueLossOfTheFastestWorkerNearCapacity`: seed 2 stalls for 2.03 s, against 2 s, and refuses requests |
| A worker is cut off in an overload | Seed 1 of 3 | Passes with all three |
| Streams leave a worsening orchestrator | Only streams from before the slowdown | `KnownIssueStreamsThatStartOnAWorseningOrchestrator`: later ones have gaps of up to 1.2 s |
| A step that saturates the network | 80% of admitted requests are good | Passes with 99% |
| The playbook's upgrade fails no request | `ledger-timeout = 60` | Passes with the default |
| `state` is `cap_reached` once a request is refused | A wait of 15 s | `test_state_is_cap_reached_as_soon_as_a_request_is_refused` is an expected failure |
| Idle CPU time and the release after 60 s | Only with `--no-early-release` | `test_default_cluster_is_idle_and_releases_all_memory` passes |

## Checks that a fix had emptied

Once the ledger decided `cached_tokens`, eight cases that used the bill as proof of a cache hit passed without a prefix cache (the tester of that fix, a model). They now also require the
orchestrators' count of hits.

`test_a_prompt_is_not_cached_before_its_bill_is_committed` required a repeated prompt to be paid in full after its first gateway was killed. If that gateway's checkpoint had waited in PostgreSQL's socket,
that was a second payment. It now cancels the first request, and requires exactly the bill that follows from its record, and the second prefill.
`test_the_prompt_of_a_running_request_without_a_bill_is_not_cached` covers a first request that still runs.

## Checks that the work on 0.9.0 had loosened

| Check | Loosened to | Now |
|---|---|---|
| A cancel gives a silent owner 3 s after an outage | An outage that ends in an hour, so any grace period passed | Running at exactly 3 s, and cancelled at 3.001 s |
| A simulated cancel answers `cancelled` or `completed` | Also `running`, for any reason | `running` needs a fault, or an array's body that is being sent. That failed 18 of 30,000 seeds: the simulated connection waited for a vanished client until its send timeout, which the real one does not. It now resets when the acknowledgement is overdue |
| `*_without_ledger` bills from a spool | The gateway relays through an orchestrator, which also keeps a copy of the spool | The new fault `all:kill_all_without_ledger` leaves only the files. If the harness also erases the spools, it gives 21 `underbilled`, and `gateway:kill_without_ledger` none |
| The pass that computes a body's size is bounded | No test | Two tests count its turns, and each fails without its bound. A third found [a late cancel](../bugs/api/cancel-waits-for-backlog-turn.md) |

On a real cluster with busy cores, the cancel of a stream whose client had vanished took 0.8, 1.0 and 1.6 s: 0.6 s for the flush, and then the wait before the reset.
