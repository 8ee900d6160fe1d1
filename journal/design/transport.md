# A prioritized, encrypted transport

In 0.4.0 a connection had one FIFO queue, followed by socket buffers of several megabytes. A decode call waited behind
every prefill call before it, in both directions, and a token makes 24 such calls. Prompts and activations also crossed
the network in clear text.

## Method

A throwaway client keeps many background messages in flight to an echo server, and times a closed loop of 4 kB urgent
messages on the same connection. The links, between network namespaces:

- **Loopback**, with 8 messages of 600 kB.
- **1 Gbit/s**: a veth pair with `tbf` at both ends, with 32 of 100 kB.
- **2.5 ms** and **10 ms**: a user-space relay between TUN devices, with MTU 60,000, 200 MB/s each way and exponential
  jitter of mean 0.5 ms each way, with 32 and 64 of 100 kB.

Each cell is the range of three alternated 2 s runs. The 32-core machine had a load average near 130, so only
differences of about 2× are certain, and throughput is the noisier figure. Nothing here ran between real machines.

## Each mechanism's gain

Median urgent round trip in ms; background MB/s each way in parentheses.

| | 1 Gbit/s | 2.5 ms | 10 ms |
|---|---|---|---|
| FIFO without TLS, as in 0.4.0 | 27 (118–119) | 16–21 (148–194) | 35–45 (136–178) |
| Two queues, fragments and TLS | 27–29 (100–117) | 25–40 (83–118) | 45–62 (89–121) |
| Those and `TCP_NOTSENT_LOWAT` | 6.6–9.6 (105–116) | 16–21 (135–156) | 23–45 (82–144) |
| Those and credits instead | 4.5–7.5 (69–106) | 9–17 (69–170) | 25–49 (91–154) |
| Both, with a fixed window of 512 KiB | 4.3–5.4 (79–111) | 5.1–5.4 (89–98) | 12 (42–44) |
| **Both, with the adaptive window** | 4.3–4.8 (99–115) | 10–15 (115–165) | 21–31 (97–145) |

- Priority queues alone gain nothing: the kernel accepts the whole backlog, so our queue is always empty.
- The low-water mark bounds only the sender's socket buffer. Credits also bound the network's queue and the receiver's
  buffer. The mark still matters where the minimum window is too large: at 100 Mbit/s it takes 82–84 ms to 51–62 ms.
- A fixed window has the best latency, and loses 70% of the throughput at 10 ms. So the window is twice the delivery rate
  times the shortest credit round trip. That round trip includes sending half a window, which makes the window larger than
  the path needs; this is the price in the 2.5 ms column, paid only while prefill saturates the connection.
- Saturated throughput was 5% to 20% below the FIFO's in most pairs of runs. The variants without credits lose as much, so I
  suspect TLS on a machine without idle cores, but did not separate the two.

On loopback, where neither version uses TLS:

| | Urgent round trip, ms | MB/s | Client CPU, ns per echoed byte |
|---|---|---|---|
| FIFO, BBR (the machine's default) | 5.3–8.9 | 480–840 | 0.54–0.61 |
| Credits, BBR | 1.4–2.0 | 570–1,100 | 0.44–0.65 |
| No credits, Reno | 3.0–3.5 | 990–1,420 | 0.34–0.37 |
| **Credits, Reno** | 0.9–1.7 | 640–1,800 | 0.28–0.37 |

## Credits without extra packets

Packets are expensive between VMs, so credit travels in every header, and the sender, which alone knows the window,
asks for it only when half the window is unread. Half of the minimum window holds a typical prefill message, so alternating
calls and replies produce no credit-only packet; a unit test asserts that. A 100 kB message is one fragment and one write.

The shortest round trip must expire, or a path that becomes longer stays underused. Letting it expire at any time would
count the window's own queue as path delay and double the window each time. It expires only at the minimum window.

I did not build a second connection for prefill. It would also keep a lost prefill packet from delaying decoding, but doubles
connections and keepalives, and does not bound the shared queue in the network.

## The retransmission timeout

With 1% loss each way and only urgent traffic, a 20 ms minimum timeout took the p99 from 210–211 ms to 30–35 ms.

I first set it on every connection between machines, which was wrong. Linux restarts slow start after one idle
*retransmission timeout*, so the option also shortens that period. The median echo of 100 kB every 100 ms, at 2.5 ms and MTU 1,500:

| | ms |
|---|---|
| Reno, 200 ms timeout | 4.5–6.0 |
| Reno, 20 ms timeout | 18–28 |
| BBR, 20 ms timeout | 5.1–6.6 |

At MTU 60,000 the initial window holds the whole message and hides the effect (4.0–4.8 ms with Reno, 3.7–3.8 with BBR).
The restart has only a host-wide switch. BBR does not do it, so a node asks for BBR and shortens the timeout only if it gets it.
I had expected BBR's pacing to delay bursts, and these runs show no such cost beyond the noise.

## TLS

A pre-shared key needs no authority and no renewal, and every node already has the secret. TLS adds about 0.35–0.4 ns per
byte at each end and nothing measurable per message ([protocol.md](../../docs/protocol.md#encryption) has the table). That is
the cipher: `openssl speed` gave 0.47 ns per byte for AES-128-GCM on the same busy machine. The VMs' network costs 5–7 ns per byte,
so TLS should add 5–8% to it, or about 40 µs per output token over both ends. On loopback it would triple the cost of a large
message, on the event loops that limit one large machine, so local connections stay plain and keep XXH3.

- OpenSSL on a socket makes one write for each 16 kB record. A BIO over our own buffers gives one write per batch, and
  the HTTP server now shares it.
- A client that offers a pre-shared key also accepts a server that ignores it and presents any certificate, unless it sets
  `SSL_VERIFY_PEER`. Setting that on the server too failed every handshake with `session id context uninitialized`.
- A damaged record length makes the receiver wait for up to 16 kB, while keepalives keep arriving. So only decrypted bytes
  count as liveness.
- Connections last for months and OpenSSL 3.0 never replaces a traffic key by itself, so the sender does.

The preamble has its version and checksum where 0.4.0's frame header had them. Both releases therefore log the mismatch,
with no code for the old protocol. Against the 0.4.0 binary, a stop and a start of `moeserve up` kept the tenant's key, and
a completed and an interrupted stream both resumed with the reference's tokens.
