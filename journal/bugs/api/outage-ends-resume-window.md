# A ledger outage ended a resume window

**Found by** the core tester, a model. A client resumed near the end of its window, followed the hints of three 503s, and got 410.

**Cause.** The restart of a window is a write, which fails in an outage, and maintenance ran as soon as the ledger was back.

**Fix.** During an outage and for 75 s after it, which outlasts the longest hint, maintenance keeps content for 7 minutes longer. A longer outage already pauses it.
The extension is bounded, so repeated outages cannot stop the deletion. Queueing the failed writes was rejected: they would race with maintenance, and be lost with their gateway.

**Cost.** Up to 75 s more of payloads after an outage. A new ledger counts as one that has just returned, so two retention tests now move its start into the past.

**Test.** `KeepsARequestWhoseWindowEndsInAnOutage`.

**Open.** An outage of under 3 s is not noticed, so a resume in the last second of its window can still get 410 (the tester of this fix, a model). If only the client's gateway is cut off, the others' maintenance continues. The restart would have to be relayed, which needs a new call between gateways.
`test_refusal_of_a_gateway_without_a_ledger_restarts_the_resume_window` is the expected failure.
