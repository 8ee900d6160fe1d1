# Two disconnects were noticed late

Both were found by the billing tester, a model.

| Symptom | Cause | Fix | Test in `HttpServerTest` |
|---|---|---|---|
| A vanished client's request ran for 73 s, with a send timeout of 60 s | The acknowledged offset was read every 15 s, and the timeout began at the first read that saw the stall | It is read at each check, once per second | `StartsSendTimeoutAtFirstCheck` |
| A close behind over 16 KiB of pipelined requests was not noticed, and the request generated to its end | Such a connection is not read, and only a read saw a FIN | It is polled for `POLLRDHUP` every 200 ms | `NoticesCloseBehindPipelinedRequests` |

Asio has no wait for `EPOLLRDHUP`, and reading on would remove the bound on a connection's buffer. A FIN behind more
pipelined bytes than the kernel's receive buffer holds never leaves the client, so it is still seen only after the response.

**Cost.** One `ioctl` per second for a connection with unacknowledged bytes.
