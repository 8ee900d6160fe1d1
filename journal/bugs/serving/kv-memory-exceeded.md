# The KV cache exceeded its limit by up to one slab

**Found by** the core tester, a model: 40 MiB were resident with `--kv-memory=34MiB`.

**Cause.** The mapping is rounded up to whole slabs, and prefaulting populated all of the last one.

**Fix.** Only the huge pages that hold KV pages are populated and counted.

**Test.** `KvPagePoolTest.PrefaultsLastSlabOnlyUpToTheMemoryLimit`.
