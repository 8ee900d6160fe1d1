# Behind nginx, a stream whose TLS gateway died looked complete

**Found by** the clients tester, a model.

**Symptom.** With nginx 1.22.1 and only `proxy_pass https://`, the Python and Node SDKs ended without an error after 5 to 148 of 4,000 tokens.

**Cause.** nginx sends HTTP/1.0, so [only a reset](../api/http-1-0-hides-lost-gateway.md) marked the stream as incomplete. Over TLS, that version takes a reset for a clean end.

**Fix.** Over TLS, an HTTP/1.0 stream is chunked too. nginx decodes that, and notices a missing last chunk. Both SDKs now throw, and complete streams still end normally.

**Rejected.** Refusing such requests would break every stream through that proxy. Documenting `proxy_http_version 1.1` would leave the default wrong.

**Test.** `test_http_1_0_stream_over_tls_has_a_last_chunk_only_if_complete`.

**Cost.** It deviates from HTTP, which allows no chunks in the response to HTTP/1.0. A client that does not decode them gets their size lines in the body.
Each chunk holds whole events, so an SSE parser ignores those lines.
