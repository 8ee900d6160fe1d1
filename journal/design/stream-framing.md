# The role chunk and the keep-alive comment

## Problem

Node's `chat.completions.stream()` returned the first logprob twice. Its accumulator (6.49) stores the
first chunk's `logprobs` object and then appends that object's entries to itself. The same helper
throws `missing role` if no chunk has a role, as in a resume after position 0.

| Option | Result |
|---|---|
| A role chunk at position 0 only | Leaves both faults in resumes |
| A role chunk with the response headers | Benchmarks that count any chunk as a token would understate the time to first token |
| A role chunk only with `logprobs` | Two stream formats, and resumes still lack a role |
| **A role chunk on each connection, in the same write as the next event** | Chosen. Delivery tracking keeps one end offset per token |

## Keep-alive

Both SDKs' decoders were given `: keep-alive` and a blank line. Node 6.49 ignores it everywhere. Python
2.29 ignores it unless an earlier event had an `id:` line: it keeps the last id, so the blank line
dispatches an event with empty data, which is not JSON. We send no `id:` lines. If that changes, omit
the comment's blank line, which Python then accepts.

With the expert hosts frozen for 7 s, a Python stream with `timeout=3` completed. With the gateway
frozen, `timeout=6` raised after 6.0 s. Node's `timeout` option ends at the response headers, so it
needs undici's `bodyTimeout`, whose default of 300 s matches an observed hang of 301 s. An abort
signal is no substitute: the SDK's iterator ends without an error.
