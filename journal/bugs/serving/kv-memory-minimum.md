# A `--kv-memory` that 0.8.0 accepts stopped the orchestrator

**Found by** the worker tester, a model, before the release.

**How it showed.** `--kv-memory 13MiB` on `standard` exited with `must hold more than one context of 12976128 bytes; got 13631488`. So did 52 MiB on `large` and 6800 KiB on `tiny`.

**Cause.** Since 9e58fb77, a slab and the capacity are rounded down to groups of four pages. The check tested that capacity, and its message named the bytes of 64 pages.

**Fix.** The check and its message use one number, the bytes of a context and one more page, which is at most the minimum of 0.8.0. The pool has at least the groups for those pages. Sizes that started before keep their capacity.

**Cost.** A size that holds those pages, but not their groups, can be exceeded: by calculation, 56 MiB are resident at 52 MiB on `large`. A group is interleaved, so a part of one takes as much memory as all of it.

**Test.** `test_smallest_kv_memory_serves_a_full_context`.
