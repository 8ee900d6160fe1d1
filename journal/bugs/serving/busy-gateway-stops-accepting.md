# A busy gateway hardly accepted connections

**Found by** the overload tester, a model. With 2,000 clients of streams with `logprobs` on eight cores, `/health` took up to 19 s on a new connection and 0.1 s on an open one.

**Cause.** `Listener` took one connection for each turn of the event loop, and a busy turn handles whole frames of tokens.

**Fix.** It accepts until the kernel's queue is empty, or for 5 ms. Every role's ports use that class. The same case on four busy cores, once each:

| | Accept queue at the end | Slowest `/health` on a new connection |
|---|---|---|
| 0.8.0 | 328 | 3.7 s |
| With the fix and [merged writes](../../design/starved-gateways.md) | 3 | 0.4 s |

**Cost.** One more `accept()` for a connection that arrives alone, and up to 5 ms of each turn in a flood of connections.

**Test.** `AcceptsSeveralConnectionsInOneHandler` in `listener_test.cc`.
