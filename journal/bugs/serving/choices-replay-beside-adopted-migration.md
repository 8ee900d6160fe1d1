# A request's other choices replayed the prompt beside an adopted migration

**Found by** a tester of moves, a model. With `n=3`, an orchestrator was throttled until an urgent migration started, and then stopped. Two others prefilled 3,704 and 3,711 tokens.

**Cause.** Only one choice migrates, and adopting its migration did not make it the group's leader. The next choice found no leader, and replayed the prompt.

**Fix.** A choice that adopts a migration becomes the leader. One that needs a leader earlier selects a choice that can adopt. They now prefill 3,715 and 0 tokens.

**Cost.** The other choices also wait for the migration's lag, which is at most 20 tokens.

**Test.** `ChoicesForkFromAnAdoptedMigration`.
