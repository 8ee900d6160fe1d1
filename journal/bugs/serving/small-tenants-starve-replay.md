# New prompts of small tenants passed a large tenant's replay until it failed (open)

**Found by** the tester of the scheduler's fixes, a model. A tenant had two streams of 3,000 tokens, and twelve others sent short requests.
After a failover, one long stream got a retryable error after 20 s, while 115 later requests completed. A preemption has the same effect. 0.6.0 has it too.

**Cause.** A tenant above 15% of the KV memory gives way to smaller ones, without a limit. Its other stream kept all the memory that was left to it,
so the replay waited for that stream's end.

**Options.** I built three, and ran the tester's case once with each.

| Option | Long streams | Short requests refused |
|---|---|---|
| The replay holds back new prompts, as a small tenant's does | The next prompts preempt one again, and it stalls | 12 of 112 |
| The same, and new prompts then do not preempt that tenant | Both continue, after 2.2 s | 33 of 115 |
| The replay replaces a stream of its own tenant | Both continue, with gaps of 3.1 s | 0 of 126 |

The second puts accepted streams first, but breaks the promise that a tenant over its fair share is slowed before the others. The third keeps it.

**Attempt, in 7b3abd4.** A large tenant's replay that has waited for 3 s preempts one stream of the same tenant, whose replay then waits in turn. That happens at most every 3 s
for a tenant, which bounds the repeated prefill, and only to a stream that has generated 64 tokens since its admission, so all advance. With one victim, no more streams
wait than before. A tenant whose streams would not fit even alone is not affected, and neither are arrays, whose progress extends the timeout.
My first version swapped during admission. That never ran while the memory was above the headroom, so a timer does it. The second
respected the [backoff of replays](replay-fails-beside-free-headroom.md), which left a stream without a token for 19 s.

**Cost.** A stream that would have run smoothly now has gaps too, and each swap is a prefill. In 31 simulated mixes of one large tenant and 3 to 48 small ones,
failed streams fell from 69 to 21 of 357, and rose in one mix, from 10 to 11. Replays rose from 142 to 450. The small tenants' refusals rose from 97 to 123 of 4,111, all but one in mixes that
had refusals before.

**Reverted.** The tester of that change, a model, showed a new failure without any fault. A replay of 700 tokens replaced a stream of 3,700, 42 tokens before its end.
No single stream freed enough to swap that one back, so it failed after 20 s. Without swaps, all ten streams completed. I had counted the waiting streams, not their sizes,
and in each of my mixes the large tenant's prompts had one length. Another attempt must limit the victim's size, and test mixed lengths. Even then, some replays fail if more wait than swaps can serve in 20 s.

**Equal tenants.** Replays of equal, small tenants fail too if their streams outgrow the memory, as the core tester,
a model, showed with twelve streams. Nothing is wrong with the order there: the accepted streams do not fit. Reserving `max_tokens` would prevent it, but would admit far
fewer open-ended chats, and a longer wait would break the documented recovery timeout.

**A further attempt, also reverted.** Streams that do not fit together share the memory in time slices. A replay that has waited 8 s for memory preempts as many streams as it needs, from tenants
that hold at least as much as its own, largest first. It then cannot be preempted for 16 tokens. Its victims have the same right 8 s later.
One such replay is prefilled at a time, and at most two start in a second. A run without a wait of 8 s is unchanged.

| Simulated mixes of large, equal and small tenants, with arrays and mixed lengths | Failed streams | Replays | Small tenants' refusals; preempted streams |
|---|---|---|---|
| 150 with 20 to 80 MiB, before | 205 of 6,348 | 692 | 5,028; 1 |
| After | 0 of 6,342 | 2,823 | 5,025; 14 |
| 17 with 100 to 300 MiB and 40 to 120 long outputs, before | 472 of 2,379 | 501 | 407; 0 |
| After | 93 of 2,379, and in no mix more than before | 4,820 | 407; 1 |

**Its cost.** Those replays, and gaps of 8 s or more in streams that would have run smoothly while others failed.

**Three regressions,** found by the tester of this fix, a model.

- A short replay preempted its own tenant's long stream, which then failed: the short one made that tenant the largest, so nobody else could be a victim. None of my mixes showed it.
  The comparison now uses what the tenant keeps after its own victims, and no later replay passes one that waits for its time slice. With that, 114 of the 2,379 fail.
- One resume that needed 35% of the memory stalled seven small tenants for up to 8.3 s, although their weight was 100 times its own. They now return when its slice ends,
  after 2.3 s.
- Two tenants resumed six long requests each, beside 74 small streams that fitted. Their replays kept 73% of the memory, and most small streams stalled for 15 s or more.
  With both repairs above, 38, 15, 12 and 0 of them got a retryable error in four runs. Without time slices, all 74 complete.

That let two tenants fail the streams of all others, which is worse than the bug.

**Tests.** `LivenessTest.ReplayOfALargeTenantFailsIfSmallOnesKeepTheMemoryFull` and `ReplayFailsIfStreamsOfEqualTenantsOutgrowTheMemory` are expected to fail.
