# The generator accepted `retention = "90m"`

**Found by** the operator tester, a model. Every new gateway refuses that unit, so the upgrade stopped at the first gateway.

**Cause.** The generator's copy of the flag's rule lacked that case. **Fix.** It has it now, and a case of the test of invalid inventories shows it.
