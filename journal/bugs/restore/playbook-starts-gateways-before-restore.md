# After the manual's restore on replaced hosts, valid keys got 401

**Found by** the tester of the backup fixes, a model.

**Symptom.** After step 5, 6 of 6 calls with a valid key got 401.

**Cause.** Step 1 stops the gateways, and then installs the new ledger hosts. The playbook starts every unit that is down, so the gateways adopted the empty ledger, and step 5's `start` did nothing.

**Fix.** The steps stop the gateways again, and restart them; the tester's control did that, and got 200. That such a gateway answers 401, not 503, is a known issue.
