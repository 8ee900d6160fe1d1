# A pause of an orchestrator made its conversations pay again

**Found by** the delivery tester, a model.

**How it showed.** After a pause of 1 s, next turns went to another orchestrator, although the first was healthy and had their history.

**Causes.** A link that had lost its sessions came last for 3 s, whatever it had cached. And a pause during sampling entered the
mean pass time unclamped, so that in about one run of ten the orchestrator reported itself as slow.

**Fix.** A suspected orchestrator that has responded since keeps a new request of which it has cached more than any healthy one.
Sampling times are clamped like the other samples.

**Failed attempts.** The same exception for slow orchestrators sent streams to ones that were really slow. And "not silent" did not mean
responding, since a link without sessions is never silent: requests went to a dead orchestrator. The simulation showed both.

**Tests.** `ReturnsToSuspectedLinkThatHasTheLongestPrefix` in `generation_test.cc`; `PauseDuringSamplingIsNotLoad` in `cost_model_test.cc`.
