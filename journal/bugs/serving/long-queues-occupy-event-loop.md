# Thousands of queued prompts or stalled rows occupied the event loop

**Found by** its developer, a model, in profiles of one `tiny` orchestrator without latency limits, after the fix of the [KV wait queue](kv-wait-queue-is-quadratic.md).

**How it showed.** Once thousands of preempted streams waited for their replay, the event loop's time for a token still rose from 10 to 101 µs.
With 10,000 streams it was 12 µs, but when 100,000 were offered, the orchestrator stopped at 35,600 streams and 80 tokens a second, with its loop at 93%.

**Causes.**
- Each admission sorted the whole prefill queue, and the order that refuses the fewest searched its schedule again for every late replay, although none could be left out.
- Behind a saturated expert host every call counts as stalled, so all streams are in flight. Every 5 ms, and several times for each launch, `LayerPipeline` read all of their segments.

**Fix.**
- `PrefillPlanner` plans 1,024 prompts, and up to 1,536 for tenants below an equal share. The others wait in round robin order, and count in the reported delay.
- A cohort keeps the load of its pending segments. The search for stopped sequences skips one check for each 1,024 segments that it has read.

Below those counts, every decision is as before. The first case then took 12 to 46 µs, which includes the replays' prefill.
The second has no valid measurement after the fix: in its repetition, the machine was so busy that nodes missed their keepalives.

**Cost.** Beyond 1,024 queued prompts, a prompt's deadline affects its order only once it is planned. A stopped sequence behind 100,000 stalled rows keeps its pages for up to 0.5 s.

**What still grows.** A decode cohort sorts all waiting streams when they exceed one cohort, and reads all tenants' accounts, once for up to 8,192 tokens.

**Test.** `SelectionReadsABoundedPartOfALongQueueAndServesAll` in `prefill_planner_test.cc`. The pipeline's bound has no test of its own.
