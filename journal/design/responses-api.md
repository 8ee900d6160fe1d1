# The Responses API without stored responses

## Problem

The Vercel AI SDK's default `openai(model)` calls `/v1/responses`, which was a 404. The endpoint now parses
into the same generation as a chat, so tokens, resumes and bills need no second implementation.

The first version was tested with one turn. The SDK assumes `store: true`, ignores the `store: false` of a
response, and replaces every earlier answer with an `item_reference`. So each second turn got a 400, and the
docs only named an option that avoids it.

## Options

The first four were rejected after reading the source of `@ai-sdk/openai` 3.0.151 and `ai` 6.0.359, or ours.

| Option | Result |
|---|---|
| Omit the message id | The SDK's schemas require a string |
| Look the id up in the ledger | Content expires with the resume window, so a longer chat would fail. Each turn would also read one row per earlier turn |
| Ignore references | The model would silently lose its own answers |
| Put the text into the id at the end of a stream | The SDK matches a text's start and end by id, and reports "text part not found" |
| Put the text into the id; in a stream, into the id of a trailing empty `reasoning` item | Chosen. The SDK sends such items back. Nothing is stored or expires |

The costs are ids of about 4/3 of the text's size, two more events per stream, and an empty reasoning part in
the SDK's result. A reference without its trailer is a 400. A forged id gains nothing, since a client may
send any assistant message anyway.

## Penalties in a rolling upgrade

Protobuf ignores unknown fields, so an orchestrator of 0.5.0 would have dropped the penalties and generated
other tokens. A request with penalties therefore moves its prompt into the new message, and an old node
refuses the empty prompt. A stored Responses request moves to a new field for the same reason. Penalties
count the output tokens themselves and keep no other state, so a replay after a failover or a preemption is
exact.
