# A cancelled answer looked complete, or lost its last text

| Found by (a model) | Symptom | Cause | Fix |
|---|---|---|---|
| The clients tester | The Vercel AI SDK reported `stop` after 30 of 4,000 tokens | It reads only `incomplete_details.reason`, which was null | The reason is `cancelled` |
| The clients tester | `examples/resume_stream.py` exited with 0 | It read only events with a `position` | It reads `finish_reason`, and exits with 1 |
| The clients tester | The example gave up 14 s into a ledger failover of 24 s | It counted 20 failures, and ignored `Retry-After` | It follows that header, for 90 s without a token |
| The delivery tester | Eight tokens were billed, with the text `""` | Text that may begin a stop string was released only by a next token | The last chunk, or the body, has it |

An incomplete UTF-8 character is still omitted at a cancel.

The fault checker compared a cancelled `/v1/responses` text with a prefix of the reference. That text can now end inside the stop string
that would have ended it, so the checker also accepts a prefix of the reference followed by an incomplete stop string.

**Tests.** `test_interrupted_responses.py`, and `ResponseFormatterTest.CancelledOutputEndsWithWithheldText`.
