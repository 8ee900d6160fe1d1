# A replay was preempted seven times without a token (open)

**Found by** seed 21 of the liveness simulation, whose bound is five.

**Cause.** Whenever another tenant's request ended, the largest tenant's replay fitted below the headroom and was admitted. That tenant's next prompt came 0.4 s later,
and preempted the newest stream, which was the replay, still in its prefill. The [backoff](replay-fails-beside-free-headroom.md) only keeps a replay out of the headroom.

**A reverted attempt.** A replay that is admitted during its tenant's backoff gets a [time slice](small-tenants-starve-replay.md) of 16 tokens.

**Cost.** A prompt that needs that memory preempts another stream, or waits. In 150 simulated mixes, small tenants' refusals rose from 5,025 to 5,031,
and the most preemptions without a token fell from 10 to 2.

It was reverted with the other time slices, because it too protects a large tenant at the cost of small ones.

**Test.** `RepeatedPreemptionTest` runs seed 21, and is expected to fail.
