# One path for new requests, resumes and repeats

A request can be new, resumed, re-read, repeated by key or part of an array, and can meet a
disconnect, cancel, takeover, failover, ledger outage or drain at any moment. Handling each pair in
its own callback would not stay correct.

## Layers

| Class | Hides |
|---|---|
| `Generation` | Refusals, failover and drains: each token comes once, in order |
| `TokenSource` | Whether a token came from the ledger or an orchestrator; the quota |
| `RequestRunner` | Acceptance, takeover, checkpoints and settlement |
| `StreamResponder`, `BodyResponder` | The client |

The top two layers are level triggered: any event calls one `Advance()`, which reads the current
state. The stream slot, the reserved calls and the session are released by destructors. A test found
one ordering error: a stream that a drain had reset was recorded as `client_disconnected`, because the
disconnect was checked before its cause.

The fault harness found another: an interruption did not reach a stream that was already settling.
With the ledger down, that wait (10 s) outlasted the drain (6 s), and the exit reset the stream
without an error event. After the drain timeout, a stream now stops waiting as soon as the ledger is
unavailable, and in any case 2 s before the exit.

## A resume takes over last

The obvious order is to take over and then generate. But a position past an early end-of-sequence
token is only known to be invalid after regenerating, and by then the takeover would have ended a
healthy stream. So a resume regenerates up to the client's position first. A 400 changes nothing in
the ledger, and "resumed past it" is billed only for tokens that exist.
[resume-latency.md](resume-latency.md) covers the time that this takes.

## Concurrent repeats of an idempotency key

| Option | Problem |
|---|---|
| Every repeat takes over | Clients that retry end each other's streams indefinitely |
| 409 while the first is running | The usual reason for a repeat is that the first connection is dead, which the gateway cannot know yet |
| Repeats read along without ownership | Their tokens cannot be billed if the owner's client leaves |
| **Take over; the superseded connection waits for the end, then claims again** | Only one connection advances at a time |

The last was built. The waiting connection ends up re-reading a completed request, or taking over a
failed one, so every client gets the whole response and the bill is the highest delivered position.
If the other gateway dies, that wait would last until its lease expires, 12 s. So a recorded position
that stands still for 2 s also ends it. Two stalled connections then alternate every 2 s, which costs
nothing, because each keeps its session.

## Holding a connection for its bill

After a non-streamed body, the connection waits for the settlement, so that its next request sees the
bill; a tick ends the wait if the ledger is slow. A test that failed in 2 of 18 runs on two overloaded
cores showed that the tick could come at once. The second tick now ends it, after 0.7 to 1.4 s.

## Pipelining

The first HTTP reader kept reading while it served one request at a time. A client that pipelined
tiny requests could grow the buffer to the global limit, and each request then copied the rest. Found
by review. Dropping the backlog was not an option, because an ordinary client may send a large next
request while the previous one is settling. Reading now pauses at 16 KiB of unparsed input.
