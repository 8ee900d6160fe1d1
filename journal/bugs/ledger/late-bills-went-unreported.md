# The benchmark hid bills that rose after their request had ended

**Found by** a reviewer of the checks, a model.

**Symptom.** `moeserve bench` read a low bill that was not final again for up to 45 s, in every run, and reported nothing. That hid live gateways whose lease had expired.

**Fix.** Each such bill is printed with its delay, and is a `wrong_bill` unless the run has `--allow-late-bills`. [Renewals no longer wait behind writes](../../design/ledger-connections.md).

**Test.** `LateSettlementTest.LateBillWithoutAFaultIsAViolation`.

**Cost.** A run with faults of gateways or the ledger needs that flag.
