# Four fields multiplied their size

**Found by** [a sweep of each field at its limit](../../checks/request-limits.md), by a developer, a model.

| Request | It showed as | Fix |
|---|---|---|
| 40,000 references to one answer | Each copied the answer before the context check: 766 MiB for 3,000 tokens, and more for a longer one | References are resolved only up to the context's size |
| `/detokenize` of Granite's longest token | 2 MB asked for 73 MB, which the event loop would copy whole | 400 above 4 MiB of text |
| 2 MB of arrays as the `description` of `text.format` | The event loop parsed and repeated it for 60 ms | 400 above 320 KiB, also for `tool_choice` |
| A bias for every token, with 32 choices or prompts | Each has its own copy: 24 ms on the event loop for 8,192 tokens, and Granite has 49,155 | 400 above 262,144 entries in all |
| A large schema with 32 prompts and an `Idempotency-Key` | Its hash took the event loop to 30 ms | The parser's thread computes it: 7 ms |

**Cost.** 0.8.0 accepted the three requests that now get 400.

**What remains.** 262,144 biases still take 16 to 19 ms, because each start and each record converts them to messages. A lower limit would refuse arrays that the presets serve today.

**Tests.** `RequestParserTest.CopiesReferencedAnswersOnlyUpToTheContext`, `LimitsTheTextOfDetokenize`, `LimitsTheFieldsThatAResponseRepeats` and `LimitsTheBiasesOfAllChoices`.
