# The steps after lost ledger hosts erased the spools

**Found by** an operator tester, a model.

**Symptom.** Three streams delivered 2,000 tokens each after the ledger hosts were lost. After the documented restore, each was billed for about 400.
Before the restore, valid keys got 401.

**Cause.** The manual started the replacements before it stopped the gateways. Those loaded the empty list of tenants, sent their settlements to the
empty ledger, and freed their spool records.

**Fix.** The manual stops the gateways first. The code is unchanged: a running gateway still takes any ledger at its URL for its own.

**Test.** The expected failure `test_an_empty_ledger_invalidates_no_key_of_a_running_gateway` shows the 401, but not the lost bills.
The tester's script bills all 2,000 tokens with the new order.
