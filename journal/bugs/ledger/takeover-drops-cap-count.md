# A resume hid a running request from a gateway's own cap

**Found by** the core tester, a model.

**Symptom.** With one gateway, six streams were resumed while their connections were open. In a ledger outage of 24 s, the bill reached 1.75 times the cap, as on 0.6.0.

**Cause.** The superseded owner withdrew its count, its successor counted only from the takeover, and the ledger's usage omits running requests.

**Fix.** The connections of a request on one gateway share one count, `RequestSpending`. A takeover adds every delivered position that neither this count nor
the request's bill has. The count is withdrawn only if the request's last owner here was superseded, and no connection remains. The same run now bills 1.001 times the cap.

**Rejected.** Keeping a count for each owner, and letting the successor add the earlier positions. An owner whose settlement is in flight withdraws only after the reply, so
they would count twice, and end streams below the cap.

**A regression of that fix** (the gateway tester, a model). After a settlement timed out, the calls stayed but the request's count was gone. If another gateway had
taken the request over, its return added them again, and ended it at 66% of the cap. The count of such a request is now kept as long as its calls
(`CountsARequestWhoseSettlementTimedOutOnce`). Withdrawing them instead would lift the cap in every outage.

**Tests.** `test_monthly_cap_counts_a_running_prompt_during_an_outage`, `CountsTheWholeBillOfARequestAfterEachTakeover` and `CountsARequestThatReturnsFromAnotherGatewayOnce`.

**Cost.** A hash table entry for each request.
