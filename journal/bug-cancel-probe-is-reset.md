# The fault harness's cancel probe was reset

The lead engineer, a model, saw two fault tests end with `ConnectionResetError` before their load, in a CI run on an overloaded machine.

**Cause.** `measure_session_release()` did not read its stream while its cancel was in flight. During a slow cancel the receive window
filled, and the gateway [resets](../docs/limits.md) a cancelled stream that has unacknowledged tokens. The logs of the two runs were
lost, so the cause is inferred: a delayed cancel gives the same error.

**Fix.** The probe reads during the cancel. Its start time and its bound are unchanged.

**Test.** `test_cancel_probe_reads_its_stream_during_a_slow_cancel`.
