# A prompt was billed but not cached if its client closed at the first token

**Found by** the delivery tester, a model.

**Cause.** The gateway closed the session at the disconnect. The commit that billed the prompt came later, and had no session to publish.

**Fix.** `Generation::Stop()` keeps a session with pages that may yet be billed until their publication, for at most 0.6 s, because a
cancel must free KV memory within 1 s. After a slower commit the prompt is still not cached.

**Tests.** `test_prompt_is_cached_if_the_client_closes_at_the_first_token`; `StoppedSessionPublishesItsPromptAndThenCloses` in `generation_test.cc`.
