# The fault harness's cancel probe was reset

The lead engineer, a model, saw two fault tests end with `ConnectionResetError` before their load, in a CI run on an overloaded machine.

**Cause.** `measure_session_release()` did not read its stream while its cancel was in flight. During a slow cancel the receive window
filled, and the gateway [resets](../../../docs/limits.md) a cancelled stream that has unacknowledged tokens. The logs of the two runs were
lost, so the cause is inferred: a delayed cancel gives the same error.

**Fix.** The probe reads during the cancel. Its start time and its bound are unchanged.

**A weakness of that fix,** found by the test reviewer, a model. A stream that is read completes by itself, so the probe passed even if the cancel had no effect.
It now requires the stream and its record to end as `cancelled`. A slow cancel can lose that race on a loaded machine, so it tries up to five
streams, and reports the longest time.

**Tests.** `test_cancel_probe_reads_its_stream_during_a_slow_cancel` and `test_cancel_probe_fails_if_no_cancel_ends_its_stream`.
