# `up --demo` stopped the cluster after a key rotation

**Found by** the operator tester, a model.

**Symptom.** After `tenant rotate-key tenant-0`, each `make run` started the cluster, stopped it and exited with 1.

**Cause.** Every failure of the sample completion was fatal, including the refusals that an operator had asked for.

**Fix.** After 401, 403 or 429, the demo prints the reason and the cluster keeps serving.

**Tests.** `test_demo_keeps_serving_if_its_tenant_is_refused`.
