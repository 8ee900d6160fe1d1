# A client's reset hides its acknowledgement (open)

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

The padding is the best lead, and was not kept: it changes the bytes of every stream, and no client library has been tried with it. It protects
only the first token, adds 3 kB to each stream, and would need more with jumbo frames.

**Test.** `test_token_whose_acknowledgement_the_gateway_cannot_read_is_billed[reset]`, an expected failure. It drops every pure acknowledgement, so padding would not pass it.
