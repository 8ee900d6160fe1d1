# The client endpoint

## The problem

0.4.0 put HAProxy in front of the gateways. An audit of the generated deployment found:

| Case | Expected | Through HAProxy |
|---|---|---|
| A client vanishes after 5 of 300 streamed tokens | 5 billed | 300 |
| It receives none of a 1,000-token response | 0 billed | 1,000 |
| A non-streamed request is resumed elsewhere | One request | Two, both billed, because HAProxy retried the 503 |
| A gateway is killed | A closed connection | An HTML 502 |
| The ledger is down | `moeserve status` explains it | No gateway is reachable |

The first two have one cause: a gateway's evidence of delivery is a TCP acknowledgement, and a proxy
acknowledges in the client's place. [deployment.md](deployment.md) had measured that at 455 tokens and
accepted it. It also assumed that a 503 means that nothing was accepted, which is wrong.

| Option | Verdict |
|---|---|
| Smaller proxy buffers, or its TCP mode | Not built. Any buffer holds a whole short response |
| Acknowledgements in the API | Not built. No existing client would send them |
| Generated IPVS or nftables forwarding | Not built. It needs a health checker and a route for the replies, and operators who want it have one |
| One socket from systemd for all gateways of a host | Not built. With one gateway, connections would wait in its queue for a whole drain, instead of going to another host |
| `SO_REUSEPORT`, and TLS in the gateway | Chosen |

Sharing has its own flag and address. `--listen` stays exclusive, so that a port clash remains an error
and each gateway can be checked alone.

## Leaving a shared port

The kernel assigns a connection to a listener at its SYN, and resets it if that listener closes. A Python
model had two listeners on loopback and eight clients that connected in a loop. One listener closed ten times.

| Method | Connections | Failed | Slower than 0.9 s |
|---|---|---|---|
| Close | 311,943 | 5 | 1 |
| Empty the accept queue, then close | 316,391 | 3 | 0 |
| The same with `net.ipv4.tcp_migrate_req = 1` | 314,976 | 0 | 0 |
| Drop SYNs for 0.5 s, empty the queue, then close | 180,774 | 0 | 80 |

Each is one run. Loopback understates the first two rows, since a handshake is exposed for one round trip;
the kernel had no netem to add one.

Migration costs nothing, but needs another listener on the host, and a setting for the whole host. Dropping
SYNs also works for a host's only gateway, so it is the one mechanism. A client that connects in that half
second loses 1 s, and then reaches another gateway, or is refused and tries the next address.

I meant to drop them with a socket filter. On Linux 7.3, `SO_ATTACH_FILTER` on a TCP socket gave `EPERM` to
a user other than root, which tests that run as root would have hidden. `IP_MINTTL = 255` needs no
privilege. The kernel does not apply it to the last segment of a handshake, but accepted sockets inherit it.

## Draining without a proxy

HAProxy had hidden three things, which the gateway now avoids:

- A draining gateway answered 503, which curl does not retry. With a shared port it now serves the connections
  that it has, and ends each with `Connection: close`.
- It closed idle connections at its exit, while a pooling client could be sending. It now waits until they
  are closed or have been idle for 6 s.
- A starting gateway answered 503 until it knew the cluster. It now joins the port when it is healthy, or
  after 5 s, so that an outage still gets explicit errors.

An unhealthy gateway does not leave the port. It cannot tell its own partition from an outage, and if all
left, clients would get neither a retry hint nor the status. A frozen gateway cannot leave, so systemd's
watchdog kills it. The notifications are tested against a socket, and the unit with `systemd-analyze verify`,
but not under a running systemd.

Without HAProxy, the official SDKs would still have repeated the superseded request, as they do after any
5xx. That response now has `x-should-retry: false`. It remains `retryable`, because the request can be resumed.

## Stopping `up`

`up` killed its gateways 5 s into a 30 s drain. Passing them `--drain-timeout 5` would have shortened the
restart of a single gateway too, and a user's own value would have brought the fault back. Instead a second
SIGTERM, which used to exit at once, now interrupts and settles the streams, and `up` sends it after 5 s.
