# Running the generated deployment on many machines

Earlier runs on VMs used scripts and flags that we do not ship, one unreplicated PostgreSQL and no TLS. They needed 20 s
before a load and 45 s after it, and the largest ones verified no token. The runner replaces them.

All figures here are tuning measurements on hosts made of namespaces, on one 32-core VM at load averages of 9 to 30. The
model is `tiny`, and each expert call is delayed by 1.5 to 2 ms to get gaps of 50 to 110 ms.

## Choices

| Problem | Chosen | Rejected |
|---|---|---|
| No systemd runs | A launcher reads the installed unit, and the test harness uses it too. One supervisor per unit restarts it and kills its orphans | Command lines of the runner's own, which would drift from the generator |
| Each load host needs 400 keys | Each adds its own key to every tenant, in 1 s | Copying a file between hosts; keys derived from a seed, which the product would have to accept |
| Shards need one start time, but their commands arrive seconds apart | Each adds a key to one tenant, and all read the last key's creation time | An absolute time, which needs a long lead; rounding the clock, which splits the shards at a boundary |
| One name with several addresses | `addresses` in `cluster.json` | Editing `/etc/hosts` |
| A million requests have about 1.2 GB of tokens and logprobs | A bounded sample in the result, with priority for streams that met a fault | A hash per stream, which the reference could check only by decoding token by token |
| Streams last up to 120 s | Cut them 5 s after the window | Waiting, which doubles the cost of a short run |

One shard of eight at 1,400 requests/s builds its 12-minute trace in 2.9 s on four cores. At its 175 requests/s, with prompts of
16 tokens, it held 3,900 streams and wrote its result 4 s after the load, bills included.

## Judging a stream that was cut

Cut streams lack their last tokens, so the usual goodput is too low, and counting their `max_tokens` would credit tokens
that nobody received. The tokens that good requests received during the window gave 1,910 per core, against 2,073 with
that credit, after a warm-up of 30 s. The report has both, and the smaller one is its result.

In that run, 229 requests of the last 10 s missed the mean gap, and 7 of the 50 s before. The open gap counted toward the mean,
and it includes the time to close thousands of other connections. It now counts only as a stall. The median gap was also rising
at the end of that run, and I did not separate the two causes.

## A lost gateway host

One of four gateway hosts was destroyed. The target is the client's read timeout plus 1 s.

| Streams; resumes | Read timeout | Client's key exchange | Longest stall | Other stalls over 500 ms |
|---|---|---|---|---|
| 140; 34 | 3 s | P-384 | 3.26 s | 0 |
| 140; 35 | 6 s | P-384 | 6.29 s | 0 |
| 3,600; 874 | 3 s | P-384 | **4.59 s** | 2,484 |
| 3,200; 771, 800 | 3 s | P-384 | **4.29, 4.18 s** | 970, 1,676 |
| 3,200; 780, 846, 778 | 3 s | X25519 | 3.46, 3.41, 3.38 s | 0 |
| 150; 37 | 1 s | P-384 | **2.20 s** | 0 |
| 140; 33 | 15 s | X25519 | **16.19 s** | 0 |

The rows with thousands of streams have prompts of 16 tokens, and the others those of `peak`. Timestamps in the client showed
that the handshake took 0.7 s at the median, and the resume itself 40 ms. This machine's `openssl.cnf` prefers P-384, which cost
about 3 ms per handshake on each side, and blocked the event loops for all streams. The client now offers X25519 first, as
OpenSSL does by default. The gateway still follows its host, so clients that insist on P-384 still cost it that much.

The last two rows replay their prompts. An orchestrator detaches a session 1.5 s after its gateway goes silent, and keeps it
for 10 s, which suits the documented read timeout of 6 s. Keeping it longer would hold KV memory for clients that never return.

## A lost ledger primary

At 150 requests/s, with permanent neighbor entries so that the lost host stays silent. Seconds since the loss; the last column
is estimated from the refusals of that second:

| Gateway processes | Promotion | New requests good |
|---|---|---|
| 40 | 22.9, 23.0, 22.4 | 23.2, 23.3, 23.2 |
| 60, with `--ledger-timeout 4.1` | 22.7 | 24.5 |
| 8, two of them on the lost host | 21.6 | 23.4 |

The first row is lucky. A search for the primary ends only when the silent host's 2 s have passed, and all gateways start
their searches at the same time. The second row shifts that phase to its worst case, 1.9 s, which is within the 3 s target. So
neither the search nor the lease was changed. Streams of a gateway on the lost host cannot resume before the promotion.

The load generator was the weak part. It repeated a refused resume every 200 ms: 11,057 attempts at 100 requests/s, and a p99 send
lag of 124 ms. With a doubling backoff it made 2,319 at 250 requests/s, with a lag of 18 ms. The price is that a stream may resume
up to 10 s after the ledger is back.

## Creating 400 tenants

On the full-size cluster, eleven load hosts each sent a `PUT` and a `POST` for 400 tenants, and took over 90 s. Every write of a tenant or key
updates the one row of `tenant_version`, and holds its lock until a standby has confirmed the commit. So the cluster makes one such write at a time,
however many gateways it has. On namespace hosts that shared two busy cores, 1, 8 and 32 clients made 41, 63 and 70 writes a second. At that rate the 8,800 writes take 126 s.
I did not measure the rate on the VMs.

The product is unchanged. The lock orders the log of changes that gateways poll, one write takes 25 ms, and `moeserve tenant import` exists for many tenants.
An import chooses the keys, though, and the runner cannot copy them between hosts. So every host derives them from the admin key, and
`create-tenants` inserts their hashes in one transaction, in 0.9 s with the start of Python. The price is that the runner names the columns of two tables; its test covers them.

The other waits are short: 2 s for `start`, 1 s for the `standard` model, and 13 s until the ledger's standbys have caught up. `merge` takes under a second for two
small shards, apart from its comparison with the reference, which `--skip-verification` omits for a first look.
