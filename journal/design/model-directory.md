# Model files and their verification

## Problem

An expert host must load one expert quickly, know that it is intact, and keep nothing in the page
cache. Every node must also agree on the model without reading 7 GB at start-up.

## Decisions

- **Experts are stored packed.** A load is one aligned read and one hash. The cost is that the kernels'
  layout is part of the format, and that `tiny`'s experts grow from 13,056 to 16,384 bytes. Dense
  tensors load once, so they stay row-major under their Hugging Face names.
- **Checksums form a tree** from `config.json` through the safetensors headers to the tensors. The
  fingerprint needs only `config.json`, and a node verifies exactly what it reads. `config.json` hashes
  its values rather than its bytes, so CRLF or reformatting does not invalidate it.
- **The arithmetic version is mixed in at load time.** A new binary keeps its model directory, but
  does not connect to old nodes.
- **Files are replaced by rename.** A host that has the old file open keeps a consistent model.
- **The reference runs the prompt as one batch.** Tests compare it with batches of one, and the NumPy
  implementation shares no code with it. NumPy matched bit for bit on its first run.

## Generation time

These timings are from a shared 28-core machine and were used only for tuning. Expert values are the
difference of two 7-bit samples, computed eight at a time in a 64-bit word, so `standard` takes 0.5 s
of user time. The rest is the kernel, where the threads contend for one file.

| `standard`, three alternating runs | Wall time | System time |
|---|---|---|
| Concurrent `pwrite` (kept) | 0.72 to 0.78 s | 4.5 to 5.9 s |
| `pwrite` under a mutex | 0.84 to 0.99 s | 0.6 to 0.7 s |

The mutex saves CPU time but not waiting time, so it was dropped.

## Direct I/O for experts

The first version read through the page cache and then evicted the pages. The copy and the page
handling slowed cold starts, so experts are now read with `O_DIRECT`; the eviction remains for file
systems without it. `moeserve model check --threads 8` on `standard`, on the same shared machine:

| Three alternating runs | Wall time | System time |
|---|---|---|
| Buffered read, then `POSIX_FADV_DONTNEED` | 0.55 to 0.60 s | 0.74 to 0.79 s |
| `O_DIRECT` (kept) | 0.35 to 0.39 s | 0.10 to 0.14 s |
