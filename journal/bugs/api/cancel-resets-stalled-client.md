# A cancelled stream of a stalled client had no terminal event (partly open)

**Found by** the `audit` fault run, once in 66,278 requests, with a receive buffer of 2 kB.

**Reproduction.** 160 such clients stop reading for 1 to 4 s, cancel, and read again within 1.5 s. 96 got a reset, and all 160 bills were exact.

**Cause.** A cancel fixes the bill at the acknowledged tokens. Later ones are already in the kernel's send queue, and only a reset removes them. The reset first waits until nothing is in flight,
which can take seconds of retransmissions. It then came even if the client had acknowledged every token meanwhile.

**Fix of that case.** Such an acknowledgement revokes the abort, and the stream gets its terminal event. The reproduction has 92 resets with it, so most are of the other kind.
Its connection then closes, because pipelined input was discarded.

**Open.** A client whose window is still full gets the reset.

| Option | Verdict |
|---|---|
| Send the queued tokens unbilled | A client could read 16 KiB for free, or the first token and so its prompt |
| Bill them | The client may never receive them |
| Let the cancel wait | Up to 60 s instead of 1 s |
| Give the kernel only events that fit the client's window | Would fix it unless the client drops segments. But an opening window raises no event, an event's size is known only after its formatter has advanced, and keep-alives that still fit would defeat the send timeout. Not built |

The rule `silent_ending` is unchanged. It excuses this reset only for a client that paused on purpose, so it still reports one that was starved.

**Tests.** `HttpServerTest.AcknowledgementBeforeTheResetRevokesAnAbort`; the expected failure `test_cancelled_stream_of_a_stalled_client_has_a_terminal_event`.
