# A resume of scored choices decoded every token again

**Found by** the escrow tester, a model. A stream with `n: 32`, `echo` and `logprobs` ran for 20 s. Six resumes timed out after 5 s, and the seventh took 16 to 27 s.

**Cause.** The first event of each choice repeats the prompt's logprobs, which only position 0 computed and the ledger does not record. So `CountUsableTokens` used no
recorded token for such a request, wherever the resume started.

**Fix.** The first choice without a known token scores the prompt, and the formatter takes the logprobs from whichever token has them. Skipping only when the resume starts
after the first round would have left the resumes of bodies slow, whose choices follow each other.

**Cost.** A resume with both a started and an unstarted choice prefills the prompt twice, unbilled.

**Tests.** `test_resume_of_scored_choices_decodes_no_recorded_token_again` and `test_resume_of_a_scored_body_has_the_prompt_logprobs_in_every_choice`.
