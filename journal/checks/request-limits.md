# Each request field at its limit

One request at a time, at a tenth of the size and at the limit of the field or of the body (2 MiB), on a gateway with `RLIMIT_DATA` of 2 GiB. The cluster had three cores of a machine with a load average of
40 to 130, so CPU times vary by a factor of two. "Loop" is the most CPU time between two `epoll_wait` calls of any thread, so it is an upper bound for one handler; values below 1 ms were not recorded.
"Peak" is the resident memory, which includes what earlier requests left to the allocator: 27 MiB at the start on `tiny`, and 48 MiB on Granite 3.1 (32,768 tokens of context, of up to 256 bytes).

| Request | Model | CPU at a tenth, ms | CPU at the limit, ms | Loop, ms | Peak, MiB | Before its [fix](../bugs/api/fields-multiply-their-size.md) |
|---|---|---|---|---|---|---|
| `/tokenize`: prose; one word; spaces | Granite | 7; 9; 9 | 58; 119; 172 | <1 | 59 | |
| `/tokenize`: combining marks; prefixes of special tokens | Granite | 4; 5 | 28; 60 | <1 | 64 | |
| `/tokenize`: 60,000 empty messages | Granite | 13 | 128 | <1 | 74 | |
| `/detokenize`, the longest token | `tiny` | 8 | 56 | 4 | 52 | On Granite, 73 MB; now 400 |
| A prompt of 2 MB: one word; spaces | Granite | 101; 105 | 1,431; 1,783 | 1 | 134 | Loop 26 |
| 32 prompts with `echo` and ids; with a key | Granite | 7; 8 | 41; 36 | 2 | 69 | |
| `n: 32`, `echo` of the longest token, 275 MB: body; stream | Granite | 360; 209 | 3,287; 1,797 | 2 | 70 | Loop 85 |
| `n: 32`, scored, 237 MB: body; stream | `tiny` | 146; 91 | 1,218; 715 | 2 | 80 | [2.7 GiB for eight](../bugs/api/large-body-reset-and-billed.md) |
| 32 scored prompts, 237 MB | `tiny` | 125 | 1,628 | 4; 36 in another run | 103 | |
| Chat, `n: 32`, 4,000 tokens, 20 logprobs, 16 long stop strings | `tiny` | 313 | 3,631 | **39** | 111 | |
| 8,192 biases: `n: 32`; 32 prompts with a key | `tiny` | 6; 9 | 33; 51 | **13 to 19** | 64 | Loop 24 |
| A schema of 230 kB: `n: 32`; 32 prompts with a key | `tiny` | 4; 7 | 9; 38 | 3; **6 to 14** | 67 | Loop 30 |
| Responses: that schema; 250 kB of `examples` | `tiny` | 3; 6 | 6; 27 | 5 | 77 | |
| Responses: 2 MB as a format's `description` | `tiny` | 15 | 23, with 400 | <1 | 77 | Loop 61 |
| Responses: 40,000 references to one answer | `tiny` | 7 | 40, with 400 | <1 | 105 | 836 ms, 766 MiB |
| 128 tools with 1.5 MB of descriptions and schemas | Granite | 56 | 430, with 400 | 1 | 98 | |
| Empty messages; content parts; 20,000 calls and their results | `tiny` | 3; 4; 6 | 34; 24; 50, with 400 | <1 | 79 | |
| 2 MB of `metadata`; 110,000 null fields | `tiny` | 6; 3 | 41; 24 | <1 | 91 | |

A reread of 32 choices with 16 long stop strings took 17 ms at 400 tokens each, with 4 ms on the loop. At 4,000 tokens, neither it nor a resume at the end was measured: generating them exceeded the time for this check.

Ten times the input took at most 19 times as long, for one run of spaces. The three rows in bold miss the target of 10 ms; the cause of the first was not traced.

## Ten times the reported load

20 tenants with default quotas each sent four scored requests with `n: 32` at once. All 80 bodies of 237 MB arrived and were `completed`, in 207 s. The gateway's peak was 176 MiB, and another tenant's
`GET /v1/models` took at most 64 ms. Directly afterwards, one request of each tenant in turn got 200, all within 5.1 s.
