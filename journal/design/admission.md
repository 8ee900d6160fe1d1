# Admission and fairness in the orchestrator

Release 0.5.0 replaced this mechanism; see [deadline-scheduler.md](deadline-scheduler.md).

## The problem

Admitted streams must stay good at 5× overload, with no hand-tuned stream limit, and tenants without
quotas must share by weight. Only the orchestrator knows its queue and its capacity, so it decides,
and the gateway turns a refusal into a second attempt or a 503.

## Capacity

Capacity is a congestion window: cost in flight, scaled by target time over measured pass time. It
needs no model of the expert hosts or the network, and it follows a host's death within a few
passes. The cost model only has to get ratios right, such as a row at position 4,000 against one at
position 10.

A pass has a fixed part, so the scaled estimate is a lower bound when the pass is fast and an upper
bound when it is slow. The window therefore only grows from fast passes and only shrinks from slow
ones with real load in flight. Without the second condition, a 2 s cold load would close it.

## Fairness: options

| Option | Why not, or result |
|---|---|
| Weighted fair queueing of prefill | Not built. Later arrivals overtake, so a wait predicted at admission is no promise, and the largest tenant misses first tokens in bursts below capacity |
| Three tiers around the least-served refused tenant | Not built. One small tenant that is refused once becomes the reference, and all other small tenants drop to the low tier |
| Earliest deadline first, with limits that shrink with the cube of a tenant's usage in the last 3 s, relative to the heaviest | Built first (a954e42). It missed both targets of `fairness` |
| **Earliest deadline first, with limits that shrink with a tenant's lead over a virtual time** | Chosen |

Every admitted prompt is prefilled by its deadline, so sharing admission also shares prefill.

### Why the first design missed

On an 8-vCPU VM, `fairness` gave 95.2% good and a ratio of 2.26 at `--rate 14`, and 94.4% and 2.44 at
`--rate 18`. A log of every decision of the second run showed two causes:

- All 13 refusals of small tenants came from the backlog limit of 0.8. The backlog was 0.85 on
  average, but their own prefill pressure only 0.22. One long prompt of a heavy tenant, admitted at a
  backlog of 0.4, raised it to 1.1.
- The penalty was a proportional controller. The tenant of weight 3 got a higher limit only while its
  usage per weight was lower, so the error in the shares was what drove it.

The unit test had passed because its requests were all equal and its queue had no deadlines. The new
simulation (`admission_simulation_testing.cc`) has the lengths, bursts and prefixes of `peak`, and gave
93.7% and 2.58 for the old policy, close to the VM.

### The virtual time

A lead integrates the error, so shares converge. The backlog limit is inversely proportional to the
lead, so a small tenant has almost none. Simulated, 20 seeds of 60 s each; small tenants offer 20% of
the capacity:

| Competitors | Small tenants admitted: old, new | Ratio of work: ideal | Old | New |
|---|---|---|---|---|
| Weights 1 and 3, each at 1.5× capacity | 93.7%, 100% | 3 | 2.58 | 2.85 |
| The same, but weight 1 offers 10× | 92.3%, 100% | 3 | 2.43 | 2.87 |
| Weights 1 and 10 | 84.3%, 99.5% | 10 | 6.27 | 8.34 |
| Full contexts against tiny prompts | 72.9%, 99.9% | 1 | 1.04 | 1.01 |
| One sets `max_tokens` to ten times its output | 90.7%, 99.7% | 1 | 0.30 | 0.99 |
| Two at 0.5× capacity | 96.8%, 99.8% | 1 | 1.00 | 0.99 |

At 85% load without competitors, both admit 99.2%. What each choice did, in the same simulation:

| Choice | Numbers |
|---|---|
| Maximum lead of 0.8, 1.5 or 3 million calls | Small tenants 98.9%, 99.8%, 100%; tokens/s at 2× `peak` 3,833, 3,702, 3,618. Took 2 million |
| Scaling the maximum lead by the weight relative to the refused requests' | The ratio for weight 10 went from 4.7 to 9.6 (1.5 million, no decay) |
| Leads decay in 10 s, 20 s, 60 s or never | Ratios of 2.3 to 2.5, 2.6 to 2.7, 2.85 to 2.9, and 3.0. Without decay the largest tenant of `peak` got under 0.1% of its requests in the first minute at 5×, while 400 others used up their leads; at 60 s it gets 0.7%. Took 60 s |
| Decaying leads faster below capacity | No effect on that; dropped |
| Overload from 3% to 15% refused, or from 2% to 6% | With two competitors at 0.5×, small tenants 97.3% or 99.8% |
| Correcting the work when a request stops | Gives the `max_tokens` row above |
| Stream headroom of 15% | A fleet limited by decoding ran at 85%; back to 10% |

A wrong guess: I expected a fixed margin of 20% on the prefill limit to suffice. At 5× capacity on the
VM, tenants without a lead held the queue at that limit, and 4.8% of the admitted requests missed their
first token. The margin now follows the mean pressure, which settles near 0.55 there and leaves the
limit near 1 when a flood starts.

### On the VM

| Build | `fairness`: small tenants good; ratio | `overload`: admitted good at 2× and 5× | Their misses |
|---|---|---|---|
| a954e42, `--rate 18` | 94.4%; 2.44 | 99.9%, 99.9% | Mean gap: 1, 1 |
| Fixed margin, `--rate 18` | 100%; 2.89 | 100%, **95.2%** | First token: 0, 62 |
| 23c4551, `--rate 16` | | 99.9%, 99.1% | Mean gap: 1, 10 |
| Shortly before 540b226, `--rate 16` | 100%; 2.96 | **98.4%**, 99.0% | Mean gap: 17, 9. First token: 0, 3 |
| ab9ab52, the same trace | | 99.8%, 99.8% | Mean gap: 3, 3 |

The mean-gap misses were by a few milliseconds. They came and went with changes of the decode cohorts,
while this policy stayed the same, but drift of the VM is not excluded. At `--rate 18`, goodput at 2×
was 86% of the nominal peak with the old policy and 89% with the new. That rate had passed only 24 s
windows and refused requests just after them, so it was probably above the capacity.

Replays bypass these limits, so a tenant without a quota could take all prefill by resuming in a loop.
A failover cannot meet its 5 s bound with more than 5 s of replay anyway, so beyond that a tenant's
replays wait for a short queue. `test_stream_limits.py` checks this on a cluster whose expert hosts never
answer; in one run, 169 of 200 resumes were refused and another tenant's was admitted. Freezing the hosts instead
does not work, because the orchestrator then reports itself as draining.

## A node dies and joins

`membership` on 8-vCPU VMs; admitted tokens/s, and the good fraction of the admitted requests:

| Node | Build, seed | Two nodes | One node | 10 s from the start | Two nodes again |
|---|---|---|---|---|---|
| Expert host | 0.2.0 scheduler, 4 | 3,908 | 3,254; **98.98%** | 2,717; 100% | 3,413 (**87%** of the first); 100% |
| | New pacing, 6 | 3,062; 93.8% | 3,375; **96.1%** | 2,583; 97.7% | 3,801; 100% |
| | a9c3422, 6 | 2,742 | 3,008; **93.3%** | 1,710; 99.0% | 3,057; 100% |
| Orchestrator | 0.2.0 scheduler, 4 | 3,910 | 3,317; 100% | 3,843; 97.6% | 3,756; 100% |
| | a9c3422, 6 | 3,237 | 3,235; 100% | 2,597; 83.8% | 3,827; 100% |

After 10 s, admission uses a joining node and all that it admits is good. Two things are not fixed, and their
causes were not found: mean gaps over the limit with one expert host, and late first tokens just after an orchestrator
joins. For the second I suspect its initial prefill window, which is nominal, not measured. The seeds and VMs differ, so
the rows do not show whether the new pacing made either worse. [overload-margin.md](overload-margin.md) later found the causes.

On a VM with a third of the usual speed, the 0.2.0 scheduler kept 133 streams at passes of 78 ms. That load was
probably under the quarter of the decode window below which slow passes are ignored. 88a9492 starts the window
lower; that VM was not measured again.

## Replays

A replay first had a deadline of 2.5 s, so new requests overtook it for 1.5 s, and admission kept the
queue full enough to use that slack. After a restart of all orchestrators, the fault harness saw
resumed streams wait 2.8 to 5.1 s while new requests got a token in 0.5 s. A replay now has the
deadline of a short new request. It does not go to the front, which would make admitted requests miss
theirs; the cost is more refusals just after a failover.

## KV memory

A stream reserves prompt plus `max_tokens` and allocates lazily. Optimistic admission with preemption
would fit more chat requests without `max_tokens`, but a preempted stream replays its prompt, which
is a gap over 500 ms. At 209 KB per page, half of a 32 GiB machine still holds 1,250 full contexts.

The prefix cache matches to the token by copying the page where two prompts diverge. Matching whole
pages only would lose 32 tokens of a 400-token prefix on average, which is 5% more prefill; the copy
is 209 KB per request.
