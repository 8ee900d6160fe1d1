# A burst of TLS handshakes stalled other tenants' streams

Known from our own cluster runs, and reproduced by the delivery tester, a model: 800 P-384 handshakes, which need no
key, gave another tenant's stream a gap of 0.86 s.

**Cause.** The event loop ran the handlers of all ready sockets, up to 128 handshakes of 3 ms, before it polled the
orchestrators' sockets again.

| Option | Verdict |
|---|---|
| Refuse P-384 | Refuses valid clients, and leaves P-521, RSA keys and other costly input |
| Handshakes on another thread | Leaves reads, 401s and 429s, and a session would have two threads. Not built |
| Queue all input of connections that have no response in progress, and run 5 ms of it per turn of the loop | Chosen. The gap is 0.06 s |

**Test.** `HttpServerTest.RunsOtherHandlersBetweenExpensiveRequests`.

**Cost.** A request on an open connection waits for one more turn of the loop. The queue is in arrival order, because
a client has no identity before its key is read, so a flood of handshakes still delays new requests.
