# The gateway reset a large response, and billed it

**Found by** the API tester and the overload tester, both models. On Granite, `n: 32` with `echo` and 20 logprobs of 5,500 prompt tokens got 200 and a reset after 0.4 of 288 MB, and each attempt was
billed 1,056,000 calls. Eight concurrent bodies of 237 MB were all reset and billed, and took 2.7 GiB.

**Cause.** A body is formatted and written whole. Its first bytes deliver the first token, which bills the prompt, and only then does the HTTP server find `--max-buffer-memory` exceeded.

**A first fix,** since replaced. `BodyBudget` had 15/16 of that memory. A request whose prompt, or certain output, implies a larger body gets 400 `response_too_large` before its accept. Any other body is measured before its
first byte, and gets the same error without a bill. Large bodies reserve their size from formatting to delivery, and wait for each other.

The first tester's script expected 200. A copy that accepts this refusal shows no record for the 288 MB, and the whole body for 144 MB. The eight concurrent bodies all arrive, with a peak of 990 MiB.

**Rejected.** An upper bound from `max_tokens`: a chat without it would be refused although its answer is short. A reservation from the accept on: it would limit long generations that never coincide.

**Three defects of the first fix**, found by the tester of this change, a model:

| Symptom | Fix |
|---|---|
| A cancel waited with its body, which was then sent and billed | It ends the wait, without a bill |
| A body above its estimate waited after it was formatted, so memory grew by 122 MiB with each | It is dropped, and formatted again once its real size fits |
| Bodies under 4 MiB were not counted, so 30 of 100 slow readers were reset and billed | All above 64 KiB count, with a share for each tenant |

It still paused the event loop for most of a second at 237 MB, and 8 MiB of incomplete requests beside a full budget could get a body reset.

**Fix.** Bodies and long events are [formatted and written in pieces](../../design/responses-in-pieces.md). The budget, its waits and `response_too_large` are gone.

| Script, on three shared cores | 0.8.0 | Now |
|---|---|---|
| One body of 288 MB on Granite | Reset and billed | It arrives |
| Two bodies of 228 MB | Another tenant waits 1.2 to 1.7 s; 1,120 MiB; one is reset and billed | 0.02 s; 31 MiB; both arrive |
| Eight of 237 MB | A gap of 3.2 s; 2.7 GiB; all are reset and billed | 0.08 s; 40 MiB; six arrive, and two get an unbilled 429 for [CPU time](unpaid-work-evades-cpu-limit.md) |

**Cost.** A body of over 7 kB is formatted twice, on the event loop: about 1.2 s of CPU time for 237 MB, and 0.7 s as a stream. Its first byte waits for the first pass.
An ordinary token's event takes 0.25 µs to format. The cost on `peak` was not measured.

**Tests.** `test_large_responses.py`, `LargeResponseTest`, `LazyTextTest`, `ResponseFormatterTest.BodyAndOffsetsDoNotDependOnThePieceSize` and `HttpServerTest.DropsSmallerRequestBeforeThePieceOfAResponse`.
