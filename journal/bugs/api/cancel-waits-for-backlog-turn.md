# The cancel of a large body waited for its tenant's backlog

**Found by** a model, with the first test of the 409 for a body that is cancelled while its size is computed.

**Cause.** The deadline of 0.3 s was checked only in the body's own backlog turn, which follows one turn of each other large response of the tenant. With that queue suspended, the cancel answered `running` after 5 s.

**Fix.** The responder's periodic tick checks the deadline too. It costs nothing without a cancel.

**Test.** `BodyThatIsCancelledDuringItsMeasurementGets409`.
