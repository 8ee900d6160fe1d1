# A short prompt waited 2 s as if it were a next turn

**Found by** the `long` fault run. Six first tokens in one run, and ten in another, took 1.0 to 2.03 s against 1 s.

**Cause.** All were text prompts of 6 to 21 tokens. Each began with the whole prompt of another request of its tenant, as `stone road road` begins with `stone road`.
That request had an output of over 64 positions, in most cases with a client that had paused, or during a gateway's fault. `IsNextTurn` matched, so the new request
[waited for that bill](next-turn-billed-again.md) to save a few tokens. The seed's requests show these pairs; no log records a wait.

**Wrong guess.** We first suspected the rule for merged tokens. No violation needed it.

**Fix.** A prompt of at most 64 tokens never waits, since no history that short is cached. The rule for merged tokens had the same weakness for long prompts:
one token in common with the answer is a coincidence in 0.8% of random pairs. It now needs two, unless the answer has at most four tokens.
Each of 600 real next turns on `tiny` had at least four.

**Cost.** A short prompt pays for tokens that a wait could have made cached.

**Tests.** `ShortPromptThatExtendsAnotherPromptDoesNotWait` and `PromptWithOneTokenOfALongOutputIsNoNextTurn` in `scheduler_test.cc`.
