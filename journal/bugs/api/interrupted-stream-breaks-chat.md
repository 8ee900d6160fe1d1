# References to earlier answers were refused, or doubled the answer

The clients tester, a model, found both with the Vercel AI SDK's defaults.

**After an interrupted stream, every later turn got 400.** A streamed message gets its id before its text, so the text is in the id of a
trailer item ([responses-api.md](../../design/responses-api.md)). A stream that was stopped, failed or lost its gateway had no trailer, and the SDK keeps
the lone reference in the chat's history.

An `error` event now follows a trailer. For the other endings nobody can send one, so the gateway reads the delivered tokens from the ledger.
Parsing runs on a worker thread and the ledger is asynchronous, so a first parse collects the ids, and a second one gets the texts.

| Case | Decision |
|---|---|
| The tokens have expired, and the request was interrupted | The answer is empty. A 400 would end the chat for good |
| They have expired, and it was completed | 400, as before. That client drops trailers, and would silently lose every answer |
| The same, after an answer that has its trailer | Empty. The clients tester, a model, stopped `smoothStream()` while it displayed an answer that was already acknowledged. A later trailer proves nothing, because clients prune old reasoning parts. Before a chat's first trailer, the two clients send the same body, so that case remains a known issue |
| A keyed repeat, after the referenced answer has grown | The same request: its hash covers the first parse and the referenced ids. Hashing the body's bytes gave 409 to a repeat that was serialized differently, as the gateway tester, a model, showed |

**A message sent whole, with its trailer by reference, was in the prompt twice** (95 input tokens instead of 53). Every id with text became
a message. A trailer now only supplies the text of the reference before it.

**Cost.** One ledger lookup for each lone reference, at most 64 in a request, and a second parse.

**Tests.** `test_interrupted_responses.py`, and `RequestParserTest.AddsEachEarlierAnswerOnce`. Without an earlier answer,
`test_chat_continues_after_a_stop_during_the_display_of_a_completed_answer` is an expected failure.

**A regression of that fix.** It also dropped a trailer that was sent without its message, which 0.6.0 had rightly read as that message, so
the tokens of a valid request changed. Now only a trailer that directly follows its own message adds nothing. An assistant message without one of
our `msg_resp-` ids counts as its own, because the SDK sends an edited answer so. The prefix was first just `msg_`, which also matched a client's own ids (the clients tester, a model). That input, whose answer 0.6.0 doubled, is the only one whose prompt differs.

**A keyed repeat got 400 once its referenced answer had expired or outgrown the context** (the gateway tester, a model). The second parse failed before
the key was looked up. That error now applies only if the key is unknown. Test: `test_repeat_is_the_same_request_after_its_referenced_answer_has_expired`.
