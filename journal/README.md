# Journal

Each entry records a problem, the options that were measured, and the decision. Entries describe the code of their time; [docs/](../docs) describes the product.

| Directory | Entries |
|---|---|
| [design/](design) | Design decisions, listed below |
| [bugs/](bugs) | One bug each, by area |
| [checks/](checks) | Independent attempts to break a change |

## Designs

- [Admission and fairness in the orchestrator](design/admission.md)
- [Bit-exact arithmetic that is also fast](design/arithmetic.md)
- [The attention kernel](design/attention-kernel.md)
- [Autoscaling: spares, packing and the default block size](design/autoscaling.md)
- [Measuring goodput without flattering the server](design/benchmark-method.md)
- [The ledger's work is bounded](design/bounded-ledger-work.md)
- [A gateway's ledger connections](design/ledger-connections.md)
- [Responses in pieces](design/responses-in-pieces.md)
- [Scheduling between machines](design/between-machines.md)
- [Time of `make test`](design/build-time.md)
- [Scheduling on busy VMs](design/busy-vms.md)
- [Passing nearer to saturation](design/bursts-and-overload.md)
- [The cost of an expert call](design/call-cost.md)
- [Cells](design/cells.md)
- [The ledger's cost at 30,000 streams](design/checkpoint-cost.md)
- [A transaction checks its own preconditions (G1)](design/claim-checks.md)
- [The client endpoint](design/client-endpoint.md)
- [Running the generated deployment on many machines](design/cluster-runner.md)
- [Cohort counts, and the time outside tasks](design/cohort-counts.md)
- [Load that lengthens its own round trips](design/cohort-feedback.md)
- [Cohorts: per process, and decode apart from prefill](design/cohort-scheduling.md)
- [Cold starts, stampedes and releasing memory on expert hosts](design/cold-starts.md)
- [Gateways remember their latest commit](design/commit-watermark.md)
- [When a polling thread should sleep](design/contention-detection.md)
- [Controller failover without disturbing streams](design/controller-failover.md)
- [Conversations reuse their earlier turns](design/conversations.md)
- [Sharing cores between nodes, and when to poll](design/core-arbitration.md)
- [What the root-cause designs cost on `peak`](design/costs-on-peak.md)
- [A verdict on the dashboard](design/dashboard-verdict.md)
- [A deadline scheduler with one cost model](design/deadline-scheduler.md)
- [Placement without flags, on machines that run both roles](design/default-placement.md)
- [Evidence of delivery, and revocations, travel through orchestrators](design/delivery-evidence.md)
- [One delivery map](design/delivery-map.md)
- [The spool, and final billing periods](design/delivery-spool.md)
- [Knowing which tokens were delivered](design/delivery-tracking.md)
- [Deploying from an inventory](design/deployment.md)
- [The tasks of an expert batch](design/expert-task-sizes.md)
- [One policy for moving a stream](design/move-policy.md)
- [The orchestrator's CPU time](design/orchestrator-cpu-time.md)
- [An overload that gateways announce](design/overload-signal.md)
- [One playbook for the fleet](design/playbook.md)
- [Releasing blocks before their idle timeout](design/early-release.md)
- [No password in clear text, and a required choice for backups](design/encryption.md)
- [Monthly caps: reserve calls before they are delivered](design/escrow.md)
- [Where expert affinity was lost](design/expert-affinity.md)
- [How an expert host runs a batch](design/expert-batching.md)
- [The expert kernel](design/expert-kernel.md)
- [Tail latency and host failures in expert calls](design/expert-tail-latency.md)
- [Requests wait for a failover](design/failover-client.md)
- [Replacing a lost primary within its lease](design/fast-failover.md)
- [Auditing the promises from outside](design/fault-harness.md)
- [The run on 247 machines](design/full-size.md)
- [Gaps over 500 ms](design/long-gaps.md)
- [Preempting prefill](design/preemption.md)
- [The figures of releases 0.8.0 and 0.9.0](design/release-figures.md)
- [Starved gateways](design/starved-gateways.md)
- [Where the time goes at full size](design/where-the-time-goes.md)
- [Fairness and CPU time in the gateway](design/gateway-fairness.md)
- [Goodput per core on one machine](design/goodput-per-core.md)
- [KV transfers between orchestrators](design/kv-transfers.md)
- [One wait queue for KV memory](design/kv-wait-queue.md)
- [`large` between machines](design/large-model.md)
- [Routing expert calls by latency](design/latency-routing.md)
- [Splitting a layer over hosts](design/layer-splitting.md)
- [Failover of the ledger](design/ledger-failover.md)
- [Lost and paused machines](design/lost-and-paused-machines.md)
- [The ledger member in C++](design/ledger-member.md)
- [Ledger writes: ownership and unknown outcomes](design/ledger-protocol.md)
- [Messages without tokens](design/messages-without-tokens.md)
- [Ledger throughput and growth](design/ledger-throughput.md)
- [Small fixes by root cause: SQL files, the heap, admin bodies and replies as history](design/local-fixes.md)
- [Shortening the manual](design/manual.md)
- [30,000 streams on one machine](design/many-streams.md)
- [Misses on idle cores](design/misses-on-idle-cores.md)
- [Model files and their verification](design/model-directory.md)
- [A tenant far over its quota](design/noisy-tenant.md)
- [A margin under overload](design/overload-margin.md)
- [Placement: what to replicate, and when to move it](design/placement.md)
- [Event loops that poll and compute](design/polling-event-loops.md)
- [The cache level of prefetches](design/prefetch-level.md)
- [Pausing prefill for late decoding](design/prefill-pauses.md)
- [Only the previous release runs during an upgrade](design/previous-release-only.md)
- [Enforcing quotas across gateways](design/quota-enforcement.md)
- [Quotas of gateways that do not hear each other (O24)](design/quota-shares.md)
- [The cost of a refusal](design/refusal-cost.md)
- [Rehearsal on 19 machines](design/rehearsal.md)
- [The second rehearsal](design/second-rehearsal.md)
- [Replays, pacing and slow orchestrators](design/replays-and-pacing.md)
- [Confirming only replicated commits](design/replicated-results.md)
- [Keeping 100 million requests a day](design/request-archive.md)
- [One owner for each request, as a state machine](design/request-ownership.md)
- [Simulating the request path](design/request-simulation.md)
- [One path for new requests, resumes and repeats](design/request-state-machine.md)
- [A grammar that masks only invalid outputs](design/grammar-completeness.md)
- [The ledger decides which prompt tokens are paid for](design/paid-prefixes.md)
- [A restore checks its result](design/restore-checks.md)
- [The Responses API without stored responses](design/responses-api.md)
- [A restore is the union of two copies](design/restore-union.md)
- [Restoring a dump without reviving keys](design/restore.md)
- [The time from a failure to the next token](design/resume-latency.md)
- [Retention and finality (L3, L4, L9, L10)](design/retention-and-finality.md)
- [Routing by reported state](design/routing-by-reports.md)
- [Running the scenarios at full length](design/scenario-runs.md)
- [Seeded weights with skew, locality and varied output](design/seeded-model.md)
- [Choosing an orchestrator](design/session-routing.md)
- [A deterministic simulation of the cluster](design/simulation.md)
- [What the ledger stores of a request's content](design/stored-content.md)
- [Tasks on descheduled cores](design/straggler-tasks.md)
- [The role chunk and the keep-alive comment](design/stream-framing.md)
- [Structured output and tool calls](design/structured-output.md)
- [Several choices, and the logprobs of a prompt](design/choices-and-scoring.md)
- [Pairing decode tasks with prefill tasks](design/task-pairing.md)
- [Caps, imports, deletions and two clusters](design/tenant-lifecycle.md)
- [Tokenizer](design/tokenizer.md)
- [Serving trained checkpoints](design/trained-models.md)
- [A prioritized, encrypted transport](design/transport.md)
- [Wake-ups of halted cores](design/wake-ups.md)
- [Weight reads on workers](design/weight-reads.md)
- [Autoscaling workers](design/worker-autoscaling.md)
- [What limits a worker with both roles](design/worker-network.md)
- [Pairs of workers](design/worker-pairs.md)
- [Workloads and scenarios beyond `peak`](design/workloads.md)
