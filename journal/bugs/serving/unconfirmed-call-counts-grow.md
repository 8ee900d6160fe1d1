# A gateway's memory grew with each ledger outage

**Found by** a model that read the code of [an earlier fix](../ledger/takeover-drops-cap-count.md). A unit test reproduced it; it was not measured on a cluster.

**Symptom.** Each request of a capped tenant whose settlement timed out left an entry of about 100 bytes.

**Cause.** The entries were erased only with a new month, or by a request that followed 5 s without any. A busy tenant has no such pause.

**Fix.** A gateway keeps the newest 65,536 entries. No request starts in an outage, and a gateway has at most that many, so the latest outage always fits.

**Rejected.** Erasing an entry when its settlement is committed: the request may be running on another gateway, and would count twice on its return.
A time limit would pass during a long outage.

**Test.** `KeepsOnlyTheNewestUnconfirmedRequests`.

**Cost.** A second copy of each id. Both take about 15 MB at most, by calculation.
