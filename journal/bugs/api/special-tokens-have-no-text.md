# Granite's `<filename>` is billed, but is not in the text

**Found by** the clients tester, a model.

**Symptom.** In 1 of 8 completions that were written to provoke it, the model generated that special token where a command needs an argument. The manual listed only the end-of-sequence token as having no text.

**Cause.** No special token has text, and Granite has 18 from StarCoder that also read as ordinary words.

**Decision.** The text stays, and the manual now states the rule. It equals the reference's, and that of `tokenizers` with its default, `skip_special_tokens`. Printing such tokens would change the text of
stored requests on a resume, and a client that sent it back would get other tokens, since no text encodes to a special token. `return_token_ids` and `logprobs` show them.
