# A browser could not read `/tokenizer_info` or a 413

**Found by** the clients tester, a model.

**Symptom.** With `--cors-origins`, those responses had no `Access-Control-Allow-Origin`, so a browser reports a network error.

**Cause.** The list of paths lacked `/tokenizer_info`, and compared the query too. A request that the HTTP server itself refuses never got the common headers.

**Fix.** The list has that path and ignores the query. A refusal (400, 408, 413, 431 or 503) gets the headers for the part of the head that was parsed.

**Tests.** `test_only_configured_origins_may_read_the_api`.
