# Which inexact bills can be fixed

The fault harness and earlier audits, by models, found bills that differ from what a client read
([delivery-tracking.md](../../design/delivery-tracking.md)). A case has no fix if two histories leave the same surviving evidence, and the client
received a token in only one. Any bill is then wrong in one of them, and we choose the lower.

## Delivered, and not billed

| Case | Verdict |
|---|---|
| The acknowledgement is lost, and the client never returns | Undecidable: a lost segment looks the same |
| A reset follows the token | Undecidable for a socket. The kernel discards the reset's acknowledgement number, and a reset from a closed port has none. A packet socket would see the first kind, but needs `CAP_NET_RAW`. Billing the transmitted offset once billed 96,920 calls for zero bytes |
| The gateway is killed with a backlog, which its kernel then delivers | **Fixed** once the connection has blocked or stalled: it is reset with the process. `HttpServerTest.DiscardsBacklogIfSocketsCloseWithoutAbort` |
| It is killed between an acknowledgement and its next read of the offset | No system call both reads and records it. The read follows every token, so this loses the tokens that were unacknowledged at the last one. In a pause of the output, it follows within 0.7 s. Polling faster would make that loss less likely, but no smaller, and was not built |
| Its machine loses power | The same, plus the 250 ms until the spool's sync, unless a checkpoint is newer. A sync for each token would put the disk on its path, and still lose the last |
| Its disk is lost during a ledger outage | All evidence since the last checkpoint is destroyed. Avoiding that means stopping every stream during an outage, against another promise. A copy on a peer would narrow it to the loss of both, but is a new protocol, and was not built |
| The client is distant, or reads part of a body | **Fixed**: [bugs/api/distant-client-reset.md](../api/distant-client-reset.md), [bugs/ledger/partial-body-is-free.md](partial-body-is-free.md) |

The expected failures `test_tokens_whose_acknowledgements_are_lost_are_billed` and `test_deliveries_in_an_outage_are_billed_after_the_loss_of_the_spool`
show a lost acknowledgement and a lost disk.

## A cancel that races a stalled reader

| Case | Verdict |
|---|---|
| The gateway is descheduled for over 200 ms before its `close()`, and the kernel retransmits | **Fixed.** With a `TCP_USER_TIMEOUT` of 1 ms, the retransmission timer ends the connection instead. `ClientSocketTest.RetransmitsNothingIfTheResetIsDelayed` |
| A core holds a window update for over 20 ms inside the kernel's receive path, and continues exactly between the gateway's last snapshot and its `close()` | It remains in theory, and was never seen. Linux has no unprivileged call that stops a socket's output and keeps its input. Not resetting would let the bill grow after the cancel has reported it |

## Billed, and not read

| Case | Verdict |
|---|---|
| The client's stack acknowledged a token that its program never read | Undecidable: the receive window does not track reads byte by byte, and OpenAI's protocol has no acknowledgement. Billing less would let a client read for free |
| A resume is closed before its status, and the tokens up to `starting_after` are billed | Correct. The client has stated that it has them, which is the only evidence after a lost gateway. Nothing beyond its position is billed. Ignoring it would drop evidence, and make regeneration free |
