# A client's reset hides its acknowledgement (fixed for the first token of a close)

**Found by** the fault harness, and in a plain run on VMs, where a prompt and its first token were free.

**Cause.** The client delays its acknowledgement, closes with unread data, and the gateway's kernel discards the reset's acknowledgement number.
[delivery-tracking.md](../../design/delivery-tracking.md) has the earlier attempts.

**Attempts.** The first three rows used bare loopback sockets and a reused connection, whose client reads the first token, leaves data unread, and closes.

| Attempt | Result |
|---|---|
| A socket filter, to read the reset | `SO_ATTACH_FILTER` on a TCP socket gives `EPERM` to an unprivileged user |
| The first token in two segments, like the last | Unacknowledged in 0 of 20 trials instead of 20 if it follows the head at once, but still in 20 of 20 after 60 ms. A client whose read empties its buffer needed no help |
| Padding after the first token, with segments of 1,460 bytes | 600 bytes: 20 of 20 unacknowledged. 3,000 bytes, which are two full segments: 0 of 20 |
| A gateway that sends a comment of 3,000 bytes after the first token | 0 of 20 prompts were free, against 3 of 20. The tests' own stream client refuses that comment, which failed 5 tests |

The padding was not kept: it changes the bytes of every stream, and no client library has been tried with it. It protects
only the first token, adds 3 kB to each stream, and would need more with jumbo frames.

**Fix.** A reset needs unread data, and the gateway decides when there is any. So a stream's second token waits until the first is acknowledged, for at most 100 ms. A close before then sends a FIN, which
acknowledges the token, and after it the prompt is billed. On a longer path the timeout still separates the two arrivals by more than Linux's delay of 40 ms. The stream's bytes are unchanged.

**Cost.** On a reused connection, the second token comes 40 to 64 ms after the first if it was ready earlier. A complete output does not wait, so no stream ends later.

**Still open.** An abort with `SO_LINGER`, a close in the middle of the first event, an output that is complete within that delay, and a client that delays acknowledgements for over 100 ms. A later token can still be hidden, which costs only that token.

**Tests.** `test_a_client_that_closes_with_an_unread_second_token_pays_for_the_prompt`, which was billed nothing without the fix. `test_token_whose_acknowledgement_the_gateway_cannot_read_is_billed[reset]` aborts, and remains an expected failure.
