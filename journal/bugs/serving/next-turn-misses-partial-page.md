# Behind a shared system prompt, a second turn paid for the first again

**Found by** the core tester, a model. On three idle orchestrators, 16 of 24 short conversations paid 9,544 calls instead of 4,116. So they did on 0.6.0.

**Cause.** Gateways knew only full pages. Until a conversation had one of its own, all orchestrators with the system prompt tied.

**Fix.** A partial last page is reported too, by the hash of all its tokens. The gateway tries each length of the prompt's first uncached page.
Only a longer prompt matches, so that repeats of one prompt do not gather on one orchestrator. Gateways of 0.6.0 never look these hashes up.

**Rejected.** A hash of the page's first tokens: they belong to the system prompt, unless that ends with a page.

**Cost.** Up to 63 hash lookups for each orchestrator that has a page of the prompt, and one more hash to report for each request.
The other message sizes changed every simulated run, and [two tests without a margin](../tests/marginal-simulation-tests.md) failed.

**Still open.** A turn that differs from its history within that page, as a reply that is tokenized again can, is routed by the full pages before it.
The tester of this fix, a model, saw that in 9 to 11 of 24 chats with a stop string (16 before). An exact match would need a reported hash for each token;
one for the prompt's end would reduce the excess. Neither was attempted.
`test_next_turn_finds_a_partial_page_from_which_it_differs` is an expected failure.

**Tests.** `test_next_turn_finds_its_partial_page_behind_a_shared_prompt` and `CountsPartialPageOnlyIfThePromptExtendsIt`.
