# The example client exited on a proxy's 429

**Found by** the clients tester, a model, who read the code.

**Symptom.** A 429 with an HTML body ended `examples/resume_stream.py` with a JSON parse error. One with another JSON body raised `KeyError`.

**Cause.** It expected our error object in every response below 500.

**Fix.** Without that object, the status decides: 408 and 429 are retried, and any other is reported. A 503 was already retried.

**Test.** `test_example_client_retries_only_temporary_refusals`.

It also exited if one of several `--gateway` names did not resolve (another clients tester, a model). It now skips that one:
`test_example_client_skips_a_gateway_that_does_not_resolve`.
