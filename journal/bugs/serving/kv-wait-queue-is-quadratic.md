# At full KV memory, thousands of streams fell to a tenth of their rate

**Found by** the tester of leads, a model.

**How it showed.** 5,000 streams that outgrew `--kv-memory` got 0 to 1,500 tokens a second instead of 11,000 to 16,000, without one preemption. The event loop spent 96% of its time on the search for victims.

**Cause.** Every launch made a pass over the wait queue, and the pass read all holders for each waiter. Each token of a waiting stream also searched the queue for itself, each load report searched it for a replay,
and each fork or fetch of a moved session compared its tokens with those of every sequence.

**Fix.**
- `KvAssignment` selects the same victims from ordered sets, which it builds only if a running sequence may be preempted.
- A pass still reads every holder and waiter, so it is amortized: a call pays for 256 of them and a token for 4. Up to 256, every call makes a pass, as before. Above that, one runs at least every 500 ms.
- Sets answer the two searches of the queue, and `ComputedPrefixes` orders the sequences by prompt.

Fully incremental sets were not built. A waiter's rank and rights depend on the time, on its own tokens and on what its tenant holds, so each token would have updated several of them.

**Cost.** With thousands of sequences at full memory, a waiter gets free pages up to 500 ms later. Among over 256 sequences with one prompt, a moved session may find only the prompt, and then replays its output.

**Tests.** `VisitsPerTokenDoNotGrowWithStreamsOrTenants` and `FindsTheComputedPrefixOfAnOutputAmongOtherPrompts` in `kv_memory_manager_test.cc`.
