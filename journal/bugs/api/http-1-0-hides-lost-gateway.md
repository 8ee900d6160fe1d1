# Behind nginx, a stream whose gateway died looked complete

Found by the clients tester, a model. With nginx's default of HTTP/1.0 to its upstream, three SDKs returned 35 of
4,000 tokens as a whole answer after a SIGKILL of the gateway.

**Cause.** An HTTP/1.0 stream has no chunks and ends with the close. The kernel closes a dead process's sockets with the
same FIN, nginx then completes its own response, and the SDKs do not require `[DONE]`.

**Fix.** Such a socket has `SO_LINGER` with a zero timeout until the kernel has taken the whole response, so any
earlier close is a reset. All three SDKs now throw.

**Test.** `test_http_1_0_stream_is_reset_when_its_gateway_dies`. **Cost.** Two system calls per HTTP/1.0 stream.
