# A `--kv-memory` that 0.8.0 accepts stopped the orchestrator

**Found by** the worker tester, a model, before the release.

**How it showed.** `--kv-memory 13MiB` on `standard` exited with `must hold more than one context of 12976128 bytes; got 13631488`. So did 52 MiB on `large` and 6800 KiB on `tiny`.

**Cause.** Since 9e58fb77, a slab and the capacity are rounded down to groups of four pages. The check tested that capacity, and its message named the bytes of 64 pages.

**Fix.** The check and its message use one number, the bytes of a context and one more page, which is at most the minimum of 0.8.0. The pool has at least the groups for those pages. Sizes that started before keep their capacity.

**A second bug.** That pool could exceed the limit: 56 MiB were resident at 52 MiB on `large`, because a group is interleaved, so a part of one takes as many huge pages as all of it.
The smallest pool now is one slab with exactly the context's pages. The further page was the room for a copy of a partial cached page; without that room, the page has no other reference and is adopted in place.
A context that ends in a partial group gets small OS pages, of which only the used ones are resident.

**Cost.** Only in that smallest pool: such an adoption empties the prefix cache.

**Tests.** `test_smallest_kv_memory_serves_a_full_context`; `StaysWithinEveryLimitThatHoldsAContextAndAPage` and `PoolOfOneContextAdoptsAPartialPageWithoutACopy` in `kv_cache_test.cc`.
