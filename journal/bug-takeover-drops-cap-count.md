# A resume hides a running request from a gateway's own cap

**Found by** the core tester, a model. Open.

**Symptom.** With one gateway, six streams were resumed while their connections were open. In a ledger outage of 24 s, the bill reached 1.75 times the cap, as on 0.6.0.

**Cause.** The superseded owner withdraws its count, its successor counts only from the takeover, and the ledger's usage omits running requests.

**Why it is open.** The successor could count the earlier positions. But an owner whose settlement is in flight withdraws only after the reply, so they
could count twice, and end streams below the cap. A correct fix needs a count for each request instead of each owner. It was not built.

**Test.** `test_monthly_cap_counts_a_running_prompt_during_an_outage`, an expected failure with a resume.
