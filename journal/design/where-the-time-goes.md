# Where the time goes at full size

The main job is 30,000 streams of `peak` on `standard`, at 1,400 requests/s. It is a service, so its cost is cores at a given latency, and not a duration.
There are two limits: the least cores, and the least gap between tokens.

## The least cores

This is the count of `ComputeRoofline()`, for one output token. A MAC is one int8 multiplication and addition.

| Work | Count | Result |
|---|---|---|
| One row in one layer | 256 × (4 experts × 3 × 512 + 512 for query and output + 128 for key and value + 64 for the router) | 1.753 M MAC |
| Decode | 24 layers, and 256 × 8,192 for the output head | 44.2 M MAC |
| Prefill | 1,000 × 60% uncached / 200 = 3 rows. Each has 24 × (1.753 M + 512 × 700), as its mean position is 700 | 152.0 M MAC |
| KV reads of decode | 24 layers × 128 bytes × 1,190, the mean position of an output token | 3.65 MB |

The rates are those of one core while all are busy, from `moeserve bench --roofline` in [benchmarks.md](../../docs/benchmarks.md).

| | Zen 5: 225 GMAC/s, 15.6 GB/s | Zen 3: 51 GMAC/s, 11 GB/s |
|---|---|---|
| 196.2 M MAC | 872 µs | 3,847 µs |
| 3.65 MB | 234 µs | 332 µs |
| **One token** | **1,106 µs, or 904 a second** | **4,179 µs, or 239 a second** |
| Cores for 30,000 streams at the gap limit of 120 ms: 250,000 tokens/s | 277 | 1,045 |
| **Cores for 1,400 requests/s: 280,000 tokens/s** | **310** | **1,170** |
| The same, with the VM network's cost of bytes | 484 | 1,345 |

The last row adds 52 kB of calls and replies for each token, at a measured 6 ns a byte on both machines: 624 µs. That cost belongs to the VMs' user-space tunnel, so it is a limit only there.

The limit assumes that weights stay in cache, and counts nothing for norms, softmax, sampling, gateways, the ledger or headroom for bursts. Weights do not stay in cache:
a token makes 372 calls to experts of 393 kB, so batches of 11 rows read 13 MB for each token. That is another 850 µs on Zen 5, unless it overlaps with the arithmetic.
The count is 2% too high in that it includes the last layer's experts in prefill. VMs of one processor model differ by up to a factor of two.

## The least gap

A token passes 24 layers in order, and each calls another machine. So the gap is at least 24 round trips and the token's own 0.4 to 1.2 ms of work.

| Round trip | 0.1 ms, as in a data center | 1.5 ms, the best median between idle VMs | 2.5 ms, usual under load | 3.5 ms, a bad day |
|---|---|---|---|---|
| 24 of them | 2.4 ms | 36 ms | 60 ms | 84 ms |
| Left of 120 ms for the work and queues of each layer | 4.9 ms | 3.5 ms | 2.5 ms | 1.5 ms |
