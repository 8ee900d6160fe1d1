# Structured output and tool calls

## Problem

`response_format`, `text.format` and `tools` got a 400, so LangChain, LiteLLM and the agents library could only chat. A constraint
had to keep tokens a pure function of the request, through failover, resume and a rolling upgrade, at vocabularies of 8,192 to 152,000.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Library | Project code | Debian 12 has neither xgrammar nor llguidance. RE2 and PCRE2 expose no automaton, which a mask needs |
| What is stored and sent | The compiled grammar | The schema: every orchestrator would compile it, at no tenant's cost, and a change of the compiler would change the tokens of a resume |
| Matcher | A set of stacks over a transition network, with counters for lengths and digits | One DFA: no recursion, and `maxLength` multiplies its states |
| Mask | Computed for each token | Precomputed for each state: 19 KB a state at 152,000 tokens, and counters make states many. Rejection sampling: `top_k` and `top_p` need the whole mask |
| Ending with seeded weights | Bounds that belong to the model: string length, element count, and only required parts after 512 bytes | Closing just before `max_tokens`: tokens would depend on it, and a default call would fill the context. Bounds for all models: they would cut a trained model's strings |
| Start of a call | One control token | A text marker: content would be withheld while it may be a prefix, and seeded weights would never spell it |
| An orchestrator of 0.7.0 | The prompt moves into the new message, so it sees an empty one and refuses | A version check, which would be a second mechanism |
| `stop` within JSON | No effect | Truncating gives invalid output with `finish_reason: "stop"`; a 400 refuses agents that always send it |
| Responses event of a token before any item | `keepalive` | An empty message item moves the call from `output[0]`. The Node SDK throws on an unknown type, and `response.in_progress` resets its snapshot |

## Masks

Outside strings, a walk of the vocabulary's trie is pruned at the first byte. Inside a string nearly every token is allowed, so
tokens are divided once: *plain* ones cannot end a string, and have a precomputed mask for each length; only the others are walked.

`build/grammar_benchmark`, one run on a loaded 32-core machine, with a synthetic vocabulary of which 3,000 tokens are JSON fragments:

| Mean time of a mask | 8,000 tokens | 152,000 tokens |
|---|---|---|
| A record of strings, a number and an enum | 14 µs | 18 µs |
| `json_object` | 41 µs | 47 µs |
| `^[a-z ]{20,}$`, which allows nearly every token | 173 µs | 4.3 ms |

A token of `peak` costs at least 1,090 µs, and a row of a 152,000-token head 22 ms. Only patterns cost in proportion to the
vocabulary, so a matcher keeps its last pattern mask, which a loop of the pattern reuses if the string has no near bound. The table is from before that change.

Compiling takes 23 µs for the record, 1.3 ms for `format: email`, 29 ms for 5,000 properties, and 59 ms for the slowest refusal tried.
A 40-byte pattern can take that long, so a small body, which is parsed on the event loop, is parsed again on a thread if its
grammar is not cached. The token index takes 4 ms and 200 ms, at start-up.

## Sets

Pydantic writes `uniqueItems` for a `set`, which no context-free grammar expresses.

| Option | Verdict |
|---|---|
| Ignore it, since Pydantic removes repeats | Rejected. The output would be invalid, and `minItems` could fail |
| Only ascending elements | Rejected. A trained model would lose every element that sorts before its first |
| Reject a repeat at its closing quote | Rejected. A string at its maximum length, or a second `0`, then has no continuation |
| A state with the earlier elements, which consumes a byte only if a new value starts so | Chosen. The search follows only prefixes of earlier elements. It needs one spelling for each value, so fractions and objects still get a 400 |

150 tokens of a set of strings took 773 to 1,256 ms on `standard`, and those of a list 835 to 1,267 ms, in three runs each.

## Goodput

The target is 90% of `chat`'s goodput. On 7 reserved cores of a shared machine, with `standard`, 48 closed-loop clients and 14 s a run, alternated on one cluster:

| | `chat` | `structured` |
|---|---|---|
| Good tokens/s | 1,198, 1,218, 1,178 | 1,209, 1,078, 1,124 |
| CPU time of all roles per token, in µs | 4,539, 4,050, 4,522 | 4,148, 4,694, 4,358 |

The means give 95% of the goodput at 101% of the CPU time; the worst pair gives 89%. Each run has its own prompts. No open-loop rate was searched.

An earlier attempt failed: the machine had a load average near 90, and the same workload varied by more than 2×.

| `standard` on 3 shared cores, 20 s a run, in the order of each row | `chat` | `structured` |
|---|---|---|
| Tokens/s of 24 closed-loop clients, alternated | 498, 489, 418, 306 | 290, 436, 549, 73 |
| Share of `perf` samples of all roles in grammar and sampler symbols, with 16 clients | 0.06% | 0.26%, 0.24%, 0.29% |

The shares suggest a cost well under 1%. They count by symbol name, so they omit copies and protobuf, and most requests of those runs missed their limits.

## What went wrong

- `anyOf: [integer, number]` doubles the parses with each element of an array, which would crowd out other branches at the limit.
  Parses that return from one frame at the same byte now continue as one.
- A matcher kept the frames of dead parses, up to 512 for each token. It now drops them after each token.
- `z.email()` and Pydantic's `Decimal` have lookaheads, and got a 400. Those after a leading `^` are further components of the product automaton.
- The first test of the CPU charge sent distinct schemas one at a time and expected a 429. The gateway delays such a tenant in place of
  refusing it; only concurrent requests wait long enough.
- LangChain's `function_calling` method replaces a recursive `$ref` by `{}`, so a recursive model fails its own validation. That is the client's.
- conda-forge's LangChain and agents library cannot be installed together, so the tests install them with pip.
