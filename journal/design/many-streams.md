# 30,000 streams on one machine

30,000 streams with a mean gap of 120 ms are 250,000 tokens/s. On 32 cores that leaves 128 us of CPU
per token for everything, the load generator included. All numbers here are tuning measurements at
2,000 to 7,500 streams of `tiny`, on a shared 32-core VM at a load average of 30 to 100.

## The load

An open loop holds 30,000 streams only if the gaps are exactly at the limit, so the test is a closed
loop, which `bench` could not shard before. Two properties of it were wrong at first:

- With the default spread of output lengths, a run lasted until a 1,000-token request had ended, which
  was over four minutes for a 10 s window. The script uses a sigma of 0.3.
- A refused client retried after 100 ms. Once admission refused anything, 80% or more of all requests were
  refusals, and the gateway's cost per token rose from about 23 to 33-42 us. Clients now wait for `Retry-After`.

## Where the time goes

| CPU per token, us | 2,000 streams, 40 output tokens | 6,500 streams, 60 output tokens |
|---|---|---|
| Orchestrator | 61 to 70 | 53 to 64 |
| Expert host | 19 to 23 | 17 to 18 |
| Gateway | 23 to 29 | 20 to 24 |
| PostgreSQL | 12 to 16 | 7 to 10 |
| Load generator | 23 to 26 | 16 to 19 |

I expected the gateway to be the bottleneck, and it is a sixth. Two thirds of its time is in the
kernel: `send()` is 56%, of which 34 points are the receiver's half of loopback TCP, which a remote
client would not cost it. Its user time is flat. The functions on a token's path add up to about
3 us, apparently cache misses, and the rest is per-request work.

## Changes tried

Each variant ran at the same time as the others, three times, at 2,000 streams.

| Change | Gateway | Load generator | Orchestrator | Kept |
|---|---|---|---|---|
| None | 27.7, 28.5, 30.9 | 26.2, 26.1, 26.6 | 62.6, 65.8, 68.6 | |
| The load generator reads every 0.5 ms, instead of waking for each token | 23.3, 26.7, 29.1 | 22.9, 23.1, 22.5 | 61.0, 69.6, 64.8 | Yes |
| That, and `glibc.malloc.hugetlb=1` (last two runs) | 26.2, 25.6 | 23.4, 22.1 | 65.8, 63.6 | No: within the noise |
| That, and mimalloc preloaded (last two runs) | 25.8, 26.5 | 22.2, 21.2 | 59.3, 58.5 | No: its effect on idle memory was not measured |

Not built: prefetching the next sessions of a frame, which could save at most those 3 us of 128, and
`io_uring`, because the entry to the system call is under 2% of the gateway's time.

## Process layout

`up` pins compute threads to all but three of 32 cores, but here the gateways, the load generator and
PostgreSQL need about twelve. The script therefore uses `--no-pinning` and no polling; with polling,
the two compute roles were charged 201 us per token instead of 101. The risk is latency: a token
passes six thread wake-ups in each of 24 layers, and each can wait for a busy core.

These runs had cores with little other load, and `--gap-limit 0.12`. None passed.

| Cores | Streams | Orchestrators × threads | Tokens/s | p99 of the mean gap | Refused |
|---|---|---|---|---|---|
| 7 | 4,000 | 4 × 1 | 27,800 | 124 ms | 49% |
| 7 | 4,000 | 2 × 3 | 36,100 | 132 ms | 0 |
| 7 | 4,000 | 2 × 3, gateways and load generator at nice 5 | 38,900 | 137 ms | 0 |
| 7 | 5,500 | 2 × 3 | 38,600 | 147 ms | 0 |
| 11 | 7,500 | 4 × 3, two cohorts | 52,600 | 165 ms | 0 |
| 11 | 7,500 | 4 × 4 | 53,700 | 178 ms | 0 |

I had guessed that single-threaded processes would do best without pinning, because no job waits for
a preempted thread. They were the worst, with the smallest batches, so the default is three threads.
The other runs gave 4,800 to 5,600 tokens/s per core, against the 7,800 that 30,000 streams on 32 cores need.
The cores were 80 to 90% busy, and the orchestrator was the largest cost.

## A quarter of the load on a quiet VM

The shared machine could not resolve small changes, so I moved to an 8-core VM: 6,000 streams, 2 gateways,
one shard, and 3 orchestrators and 1 expert host that are each one polling thread on a core of their own.
Windows were 10 s. The two polling roles are charged their whole cores, so their time is only the inverse of the
token rate.

| Alternated runs | Tokens/s | Gateway, us | Load generator | PostgreSQL |
|---|---|---|---|---|
| glibc's allocator | 51,900, 52,800, 56,900 | 24.6, 23.5, 24.1 | 23.9, 21.7, 21.1 | 11.6, 10.3, 10.6 |
| mimalloc 2.0.9 preloaded | 51,600, 58,300, 50,700 | 23.7, 22.7, 23.9 | 21.7, 21.0, 20.6 | 12.0, 10.5, 11.8 |
| Before the next row | 49,800, 56,900 | 24.4, 23.8 | 21.5, 21.8 | 11.4, 10.1 |
| Reads every 1.5 ms; checkpoints in one statement | 57,100, 54,100, 56,200 | 24.0, 24.6, 24.1 | 19.4, 21.4, 21.2 | 11.2, 10.4, 10.9 |

mimalloc saves about 1 us in the gateway and 1 in the load generator, and the token rate did not change. In the one
pair that I sampled, it added 6 to 8 MB to each gateway and to the expert host. It also ignores the `malloc_trim` with which
idle hosts return memory, so it would need release code of its own. Not adopted; I did not measure its idle memory.

My own two changes are within the noise too. The profiles explain why:

| Process | Kernel | The rest |
|---|---|---|
| Gateway | 63%, almost all of it one `send()` per token | No function of ours has over 2% |
| Load generator | 55%: `recv()`, its acknowledgement and `epoll` | JSON parsing is 12% |
| PostgreSQL | 23% | No function has over 4%; 385 transactions/s of a few rows each start with cold caches |

Sending two tokens in one segment would halve the kernel's share, and the mean gap would not show it. I rejected that,
because it doubles the gap that a reader sees.

The orchestrator's largest item was cache misses while storing keys and values, 15% of its time; see
[attention-kernel.md](attention-kernel.md).

With 7,500 streams, a quarter of the target, the VM refused nothing and held a mean gap of 115 ms at
57,900 tokens/s. The median first token took 1.0 s, because decoding has priority over prefill.

## The full size

With single-threaded roles, 8-core VMs held 7,500, 7,307 and 7,444 streams at 69,800, 59,200 and 60,800 tokens/s,
with 81%, 64% and 68% good requests. The idle 32-core VM then held 29,594 streams at 237,000 tokens/s, against
11,120 before. Of 243,586 requests, 74,352 had a late first token, 6,218 were refused, 2,069 had a gap over 500 ms
and 482 missed the mean gap.
