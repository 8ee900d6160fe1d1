# The cancel of one prompt of an array answered `running`

**Found by** the clients tester, a model.

**Symptom.** The cancel took 5 s and answered `running` until the other prompts had ended. Enough waiting cancels took the connections of `/health`.

**Cause.** A body's prompts were settled together, after its delivery.

**Fix.** A cancelled prompt of an array is settled at once, with no tokens, and its choice is empty. Keeping its tokens would either deliver them
free or raise a bill that the cancel has reported. If the body is already sent and stays unacknowledged, one cancel resets the connection, as for
a single prompt.

**Test.** `RequestRunnerTest.CancelOfOnePromptDoesNotWaitForItsArray`.

**Cost.** The tokens of the cancelled prompt are discarded.
