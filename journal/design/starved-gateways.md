# Starved gateways

## Problem

A gateway host that lost 2.2 of its 4 cores for 12 s caused [half of a load's misses](where-the-time-goes.md). Its streams cannot move, and clients kept
sending it new ones. Most of its cost is for each packet: a `send()`, and the VMs' tunnel for the token and for its acknowledgement.

## Method

Two gateways with TLS had a core and a public address each, and `moeserve bench` chose between the addresses. The first one's packets passed a user-space tunnel on its core, which
took 35 µs for each and queued 500. A real-time process took that core in bursts of 20 ms for the whole window of 15 s. The model was `tiny` with two layers and delayed calls,
for gaps of 90 ms at 65 requests/s and 8,000 tokens/s. **Half of all requests went to the starved gateway**, against a twentieth at full size. The machine was busy with builds.

| Core time taken | Gateway | Good, % | Late first tokens | Gaps over 500 ms |
|---|---|---|---|---|
| 55% | 0.8.0 | 62, 63, 55 | 88, 263, 305 | 294, 99, 134 |
| | Merged writes alone, one run | 100 | 0 | 0 |
| | **Merged writes, and leaving the port** | 98.8, 98.5, 98.7 | 12, 15, 13 | 0, 0, 0 |
| 70% | Merged writes alone, one run | 70 | 301 | 2 |
| | Both, one run | 83 | 158 | 9, and one broken connection |

So merging saves the running streams. Leaving costs half a second of the gateway's arrivals, whose SYNs are [dropped](client-endpoint.md#leaving-a-shared-port), and it pays only
when merging is not enough. It is kept at both levels, because it also ends the doubled gaps. It waits for 4 s, since many episodes on VMs are shorter.
Neither was measured on VMs or with a real load balancer.

## Detection

| Signal | Verdict |
|---|---|
| Steal time in `/proc/stat` | Not built. It misses other processes and the gateway's own load, and idle VMs show more of it |
| A timer's mean lag, above 5 ms | Built first. It fired without any steal time: one frame of 270 tokens takes 25 ms, although the loop is mostly idle |
| **The fraction of time in which a 5 ms timer is overdue** | Chosen. It fired within about 1 s |
| Round trips to peers or clients | Not built. They do not tell which side is slow, or a distant client from a queue |

It does not see a tunnel that saturates on another core while the event loop has time. In two of the three runs, the other gateway was starved for about 2 s with all the streams, after the window.

## What reaches a client

| Option | Verdict |
|---|---|
| 503 for new requests | A miss, and the SDKs retry on the same connection |
| `/health` fails | Built, for load balancers. A client with a list of addresses never asks |
| `Connection: close` | Built. Otherwise a pooled connection stays for ever |
| The shared port refuses | Built. Clients already try the next address, so the load generator is unchanged |
| The load generator prefers fast addresses | No real client would do the same |

A gateway sheds only while half of all gateways have capacity. Reports are sent at changes, and count only if they answer the current starvation, so two gateways cannot each rely
on the other's old report. In an early run the other gateway had a tunnel too, and the doubled load starved it; the first returned within 0.5 s, and 91.5% were good.

## CPU time and packets of a gateway that keeps up

These did not change. On VMs a token takes 52 µs and 1.3 packets each way, of which one is the token or its acknowledgement. The kernel has 35% of the time, our code 27%, OpenSSL 20% and
libc 14%. No function of ours exceeds 1.3%; a stream is touched once in 90 ms, so its state is probably out of the cache.

One session ticket instead of two, AES-128 and keeping OpenSSL's buffers were all within the noise of a benchmark with 800 sessions: 340 to 730 µs for a handshake, and 1.6 to 7 µs for a record.
Only merging removes many packets, and it doubles the gap that a reader sees, so it is for starvation alone.
