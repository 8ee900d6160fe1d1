# One wait queue for KV memory

## Problem

Admission reserves one to two pages ahead of a stream, not its `max_tokens`, so accepted streams can outgrow the memory. Six rules had been added, one for each
starvation that a test found: a preemptor, a per-tenant wait flag, a backfill block, halving of replay lengths, a replay backoff, and `ExtendStreams`. None bounded a
replay's wait. Twelve streams of 600 + 1,800 tokens in 10,048 positions ended in errors after 20 s without any fault, as did a large tenant's stream among small ones,
and one seed preempted a replay over five times without a token.

## Structure first

The 604-line `Scheduler` was first divided into `PrefillScheduler`, `DecodeScheduler`, `KvMemoryManager` and `PrefixPublisher`, with explicit sequence states.
Five seeded simulations (one machine, shared VMs with a loss, two short of memory, `multi-turn`) printed identical per-second timelines before and after.

## Design

- **One queue.** Growing streams come first. Replays and prompts follow by start tag: what their tenant holds, plus its earlier waiters, over its weight.
  The first waiter that cannot be served keeps all free pages, so a later one gets memory only by preempting.
- **Claims.** A victim's pages stay pinned while a cohort uses them. Its preemptor goes to the front until they are free. A `PagePin` in each segment replaces a test of `use_count()`.
- **Time slices.** An order alone bounds no wait: a stream of 1,800 tokens holds its memory for 90 s. A replay that has waited 3 s preempts streams that have run for 3 s.
- **The gateway waits** up to the stall timeout, not the recovery timeout, while the replay's orchestrator reports that it lacks memory. With *n* times more
  demand than memory, a turn comes every 3*n* s, and [reports of progress](../bugs/serving/prefill-is-not-progress.md) restart that timeout.

Rejected without building: reserving `max_tokens` refuses ordinary chats, which omit it. Keeping preempted sequences on their orchestrator would hide them from another that has memory.

## Measurements

`simulation_benchmark --gap-limit 0.12 --warm-up 3 --duration 25`, sums over seeds 11 to 13. Each cell has the good requests of the ordinary tenants, those of them that
missed by one long gap, and the streams of any tenant that ended in an error. Differences under 3% are noise.

| Variant | A: 439 requests | B: 261 | C: 828 | D: 973 |
|---|---|---|---|---|
| Six rules | 346, 14, **9** | 229, 1, **30** | 455, 50, 0 | 718, 105, 0 |
| **The queue** | 330, 16, 0 | 218, 3, 0 | 442, 66, 0 | 767, 76, 0 |
| Slices of 10 s | 341, 7, 0 | 222, 0, 0 | 437, 60, 0 | 767, 76, 0 |
| A stream preempts at its last position, not 32 before | 329, 16, 0 | 218, 3, 0 | 442, 66, 0 | 767, 76, 0 |
| Replays can be preempted in their prefill | 330, 11, 0 | 221, 4, 0 | 431, 71, 0 | 768, 75, 0 |
| Free memory is reported although a replay waits | 332, 11, 0 | 221, 4, 0 | 446, 62, 0 | 767, 76, 0 |
| The planners count prompts that wait for memory as runnable | 288, 11, 0 | 193, 9, 0 | 393, 73, 0 | 743, 79, 0 |

- A: `--layout both-roles --machines 5 --rate 5 --kv-memory 100MB --flood 1:5:40:1500:1000`
- B: `--layout separate-roles --machines 6 --rate 3 --kv-memory 100MB --flood 1:40:120:20:1000`
- C: `--layout both-roles --machines 5 --rate 10 --kv-memory 100MB`
- D: `--layout both-roles --machines 6 --rate 12 --kv-memory 200MB --lose 0:12`

No stream fails any more. Ordinary tenants lose 5% in A and B, where the old rules freed memory by failing the flood's streams. Slices of 10 s recover some of that, but break the
5 s limit on a stall after a failover. Three rules gain no goodput and stay for a guarantee: the margin of 32 positions lets a victim's pins end before the stream runs out, the
protected prefill gives every admission a token, and the report makes the gateway wait.

**A wrong guess.** At first an overdue replay could preempt any tenant that held at least as much as its own. That is max-min fair, but a flood of short streams then displaced other
tenants' single long streams, whose replays displaced further ones: 8 long gaps in 78 requests, against 2. A tenant that holds memory now takes turns only among its own streams.

## Unread output

Complete output that a client did not read kept its pages for up to 5 minutes, because freeing them [billed the next turn again](../bugs/serving/slow-delivery-is-not-cached.md).
They were a second kind of cache memory, with its own eviction rules. Now the pages are freed after 5 s, or when a waiter needs them. If the bill comes later, the orchestrator keeps only
the tokens, as a credit: the next turn computes that history again, like a replay, and is billed as if it were cached. A credit is used once, so each billed position is
computed free at most once more. The evictable page tables are deleted.

Rebuilding the pages as soon as the bill arrives would need no credit, but after a ledger outage it would prefill all requests of that outage at once.
