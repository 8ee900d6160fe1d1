# A burst of equal prompts delayed other tenants' first tokens

**Found by** the gateway tester, a model, before the release.

**How it showed.** One tenant sent a new prompt 250 times in 0.75 s, without `stream`. Another tenant's slowest first tokens took 0.3 s, against 0.1 s for its prompts that are too short for a lookup.

**Cause.** Each lookup read up to 256 running requests, and was repeated up to ten times while it [waited for their bill](repeated-prompt-billed-again.md), in the batch that all tenants share.

**Fix.** Equal queries of a batch share one lookup. That does not cover prompts that differ in their last tokens, which read the same rows. So a waiting lookup also pauses 10 ms for each request without a bill, until the end of its wait at most.

Each figure is the third slowest first token of the other tenant in one run, with a lookup and without. Other work loaded the cores, so only the two figures of a run are comparable.

| Version | Equal prompts | The last two tokens differ |
|---|---|---|
| Before | 0.28 and 0.12 s | Not measured |
| Shared lookups | 0.32 and 0.32 s; 0.25 and 0.18 s | 0.29 and 0.15 s |
| Also the pause | 0.14 and 0.11 s; 0.16 and 0.16 s; 0.11 and 0.14 s | 0.14 and 0.05 s; 0.10 and 0.05 s |

**Cost.** Beside 30 such requests, a prompt waits the whole 0.3 s, even if the bill comes sooner. The last query is as late as before, so no more prompts pay twice.

**What remains.** Prompts that differ only in their last four tokens still read up to 256 rows in each of their first and last lookups, which added 0.05 to 0.09 s for the other tenant. Removing that needs a budget of rows for each tenant in a batch, which was not built.

**Tests.** `PromptPrefixTest.EqualQueriesOfABatchShareOneLookup` and `CachedTokenLookupTest.LookupInABurstIsRepeatedOnlyAtTheEndOfItsWait`.
