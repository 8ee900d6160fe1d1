# Knowing which tokens were delivered

A bill counts the tokens that the client's TCP stack acknowledged, and `[DONE]` follows the commit of
that bill. So the gateway needs the acknowledged offset often, cheaply, and promptly at the end of a
stream. All numbers here are tuning measurements from a shared 32-core VM at a load average of 23 to
40, on loopback with the `tiny` model.

## Reading the offset

Each write records its end offset, and `SIOCOUTQ` gives the unacknowledged bytes. The ioctl runs at
checkpoints (every 0.7 s), until the first token is delivered, and at the end, where it is polled
from 250 us with backoff. `SO_TIMESTAMPING` with `SOF_TIMESTAMPING_TX_ACK` would raise an event
instead, but was not built: on loopback the first poll usually succeeds, and an error queue is one
more thing to drain.

TLS uses memory BIOs instead of Asio's SSL stream, so that the offsets stay in TCP bytes.

## Delayed acknowledgements

On a reused connection Linux delays the acknowledgement of a lone small segment. It acknowledges on
`read()` once two small segments are pending. The last token's chunk is therefore sent as two
segments: the event, and the CRLF that closes the chunk. The token's offset excludes the CRLF, so it
does not matter if that segment's own acknowledgement is late.

Time from the last token to `[DONE]`, 60 requests of 1 to 4 tokens on one connection:

| Last write | p50 | p90 | Max | Over 30 ms |
|---|---|---|---|---|
| One segment | 4.8 ms | 70.1 ms | 73.1 ms | 8 |
| Two segments | 2.3 ms | 3.6 ms | 6.9 ms | 0 |

Rejected without building: padding the event past the peer's receive MSS (visible to clients), and
settling on "written" (overbills a client that has gone).

## Clients that close with a reset

A FIN acknowledges everything received. A client that closes with unread data sends RST instead, and
the kernel drops the connection without processing its acknowledgement number. Tokens that the client
had read were then missing from the bill. 40 clients that read 1 to 5 tokens and reset:

| Rule on ECONNRESET | Billed less than read |
|---|---|
| The acknowledged offset | 7 |
| The transmitted offset (`SIOCOUTQNSD`), unless retransmitting | 0 |

Bytes that a closed receive window kept in our kernel are still not billed. The cost is that a token
which crosses the RST on the wire is billed; it was written, so read <= billed <= written holds.

The same holds if a client's FIN is lost in a partition: the first token after it reaches a closed
socket, provokes an RST, and is billed (2 requests in one fault run). Commit cab4316 credited bytes only
if the client's last acknowledgement came within 400 ms of the last transmission, and that run then had
none. But a slow response on a reused connection looks the same, and what its client had read went
unbilled in 6 of 6 trials. That breaks read <= billed, whereas the extra token is within billed <=
written, so the commit was reverted.

## Clients that stop reading

`TCP_NOTSENT_LOWAT` bounds kernel memory without limiting the bytes in flight. Tokens then wait as
ids, not as events. After 128 the session is closed, and it is replayed through the failover path when
the client returns, so the session protocol needs no flow control. A cancelled stream with
unacknowledged tokens is reset, because the kernel would otherwise deliver tokens after the bill was
fixed.

## Bytes in flight at a reset

The first version measured and reset at once, on a cancel and on the client's FIN. The fault harness
showed that a client can still read what was in flight: 161 tokens read and 160 billed when a stopped
reader woke just then (about 2 in 1,000 cancels), and 35 against 34 after a half-close, whose FIN
does not cover the token that crosses it.

| Option | Verdict |
|---|---|
| Bill the transmitted offset, as for ECONNRESET | Overbills: a full receive buffer drops segments, and a closed client never gets them |
| Wait until nothing is in flight, then reset | Chosen. It ends 400 ms after the last transmission, or after 800 ms in all. A client that has closed answers with RST, so it costs one round trip |

A window update between the last measurement and `close()` would still release queued bytes. A socket
filter that drops every incoming packet is attached first, and only if bytes are queued.

One later run still had 65 read and 64 billed. A token's offset included the CRLF that closes its
chunk, and a receive window can end just before that. I did not confirm that this was the cause, but
it is a real gap: without TLS, the offset now ends with the event.

## Cost per token

| Measurement | CPU per token |
|---|---|
| A bare 230-byte `send()` over 1,000 loopback sockets, including the receiver's kernel path and wake-up | 10.0 to 10.2 us |
| Gateway, 1,000 streams, 20,000 tokens/s and 108 requests/s, per-request work included | 7.3 us user + 16.4 us system |
| Gateway, 15,000 streams, 23,000 tokens/s and 445 requests/s (114 MB resident) | 8.7 us user + 17.9 us system |

The target was 15 us, and this misses it. The profile is 77% kernel, and its largest entry (33%) is
`_raw_spin_unlock_irqrestore`, probably the wake-up of the client. User time is spread over many
functions, none above 2.4%. I expected formatting to dominate, and it does not; the likely cause is
cold cache lines, since a stream is touched once in 50 ms. Not tried: prefetching the next sessions
of a batch, `io_uring` to batch the sends, and several event loops in one process.

## A reset is not evidence (0.5.0)

An audit found the flaw in the rule for resets above. If a response's packets are dropped and the client
aborts before the first retransmission, the reset billed the whole response: 96,920 calls for zero bytes in
`test_client_partition.py`. "Not retransmitting" only means that under 200 ms have passed. I had chosen the
wrong invariant, read <= billed; the promise is billed <= received.

| Option | Verdict |
|---|---|
| Read the reset's acknowledgement number from a packet socket | Needs `CAP_NET_RAW`, and a reset from a closed port has none. Not built |
| Bill only the acknowledged offset | Chosen. The 7 in 40 above are underbilled again, by their last token |

That alone would make a short response without `stream` free for a client that reads it and resets within
the 40 ms of a delayed acknowledgement. So a body's last byte is a segment of its own, like a stream's last
line end, and Linux acknowledges on the read.

The offset is now read after every token instead of every 0.7 s, so that the spool holds all that the kernel
knew. That is one `ioctl` beside each `send`; its cost was not measured alone.

The socket filter of the previous section needs privileges on recent kernels, and its error was ignored, so
it did nothing for the generated units. A minimum TTL of 255 drops incoming segments for any user.

## The prefix cache follows the commit (0.5.0)

The prompt was published when the first token was acknowledged. A gateway that died before its checkpoint
left a prompt that was cached and never billed: 384 calls instead of 188,800 in `test_delivery.py`. Publishing
after the spool write would still lose the bill with the machine, so the gateway waits for the ledger's commit,
and sends the first checkpoint at once. The price is one more write per request, and a few milliseconds in
which a repeated prompt misses the cache.

## A window update beside the reset (0.6.0)

The harness's `long` run (seed 41, commit 2ec08ac) had one `underbilled` request among 372,574, on a machine with no idle core. The client
stopped reading, cancelled, received 23 tokens and was billed 17. There were two hypotheses: a window update races
`ClientSocket::TryStopTransmission`, or the abort reached its 800 ms deadline with bytes in flight.

The history excludes the second. The reset came 683 ms after the cancel call, just past the flush timeout of 600 ms, and in the
millisecond in which the client began to read again. Six tokens are about one window of that client.

`client_socket_test.cc` reproduces the first: 400 stalled clients each read within 25 us of the server's attempt. In five runs, 5 to 14
of them received a window more than was counted. The old check assumed that "nothing is in flight, and incoming segments are dropped" means
that nothing more is sent. I see three ways in which that can be false, and did not separate them by experiment:

- `SIOCOUTQ` and `SIOCOUTQNSD` were read first, and need not wait for another core that is processing a window update.
- The window is open, but the bytes wait for a timer: pacing (this machine uses BBR), or the probe timer if the window is below one segment.
- The retransmission timer fires between the check and `close()`.

| Option | Verdict |
|---|---|
| Block the socket's output and keep its input | I found no unprivileged, reversible option that does so |
| Give the kernel only bytes that fit the window | Leaves the retransmission timer, and a window that opens then raises no event. Not built |
| Never reset; raise the bill as acknowledgements arrive | The usage in a cancel's response would not be final, and the send timeout needs a reset anyway |
| Exclude each cause of a transmission (`ResetPolicy`) | Chosen. 0 of 6,000 connections in 15 runs |

It reads one `TCP_INFO` snapshot. The sender is idle if nothing is in flight and the window is closed, or if the last transmission is
400 ms old and the next is 200 ms away. It must be idle both before and 20 ms after incoming segments are dropped. If it transmitted in
between, the acknowledgement may have been dropped too, so only silence after a retransmission counts from then on.

The 800 ms deadline was a real fault as well, for a client that is still receiving then. It is now `--send-timeout`. What remains is a
gateway that is descheduled for over 200 ms between two adjacent system calls while a retransmission is due, or a core that stalls for
20 ms between the kernel's TTL check and the socket's lock. The bill is then too low, never too high.

The same run refused 2,722 lookups and 435 cancels with 429. Their limit of 256 per tenant was sized for the queue of usage queries,
which run one at a time. Lookups and cancels are batched, in queues of 16,384, and a ledger that stalls for a few seconds at 980
requests/s exceeds 256. Lookups now have a limit that matches their queue, and cancels have none.
