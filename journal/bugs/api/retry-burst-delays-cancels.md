# A burst of retries delays cancels and first tokens

**Found by** the `long` fault run, in one of two runs on nearly the same code.

**Symptom.** Ten cancels took 1.0 to 1.8 s, and three first tokens 1.1 to 1.3 s, against limits of 1 s.

**Cause,** inferred from the history. The cancels followed a restart of all processes, when clients sent up to 7,700 calls per second. Accepts, resumes, cancels and lookups
then all had a median of 1.4 s, so they probably waited for the ledger. The three requests also waited for their status, and not for an orchestrator.

**Open.** No fix was tried. Only that run shows it, so it has no expected failure.
