# A reference to a function call always got 400

**Found by** the clients tester, a model. Versions 5 and early 6 of the Vercel AI SDK send a call back as an `item_reference`, so the second step of every tool loop failed.

**Cause.** A call's id has no content, and only the ids of messages were looked up.

**Fix.** The lookup of an earlier answer also decodes its calls, and an `fc_` id selects one.

The first version resolved a call that a lost gateway's checkpoint had only in part, with cut-off arguments (the tester of this change, a model). Unless the request is completed, its last call must now be whole JSON.

**Rejected.** Content in the id: a stream announces the id before the arguments exist, and clients match a call's events by it.

**Cost.** One ledger lookup for each referenced request. **Open.** Such a reference expires with its request's resume window, and then gets a 400 that says so.

**Tests.** `test_reference_to_a_call_equals_the_call_itself` and `test_reference_to_a_call_that_is_partly_on_record_gets_400`.
