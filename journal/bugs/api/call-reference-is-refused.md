# A reference to a function call always got 400

**Found by** the clients tester, a model. Versions 5 and early 6 of the Vercel AI SDK send a call back as an `item_reference`, so the second step of every tool loop failed.

**Cause.** A call's id has no content, and only the ids of messages were looked up.

**Fix.** The lookup of an earlier answer also decodes its calls, and an `fc_` id selects one.

**Rejected.** Content in the id: a stream announces the id before the arguments exist, and clients match a call's events by it.

**Cost.** One ledger lookup for each referenced request. **Open.** Such a reference expires with its request's resume window, and then gets a 400 that says so.

**Test.** `test_reference_to_a_call_equals_the_call_itself`.
