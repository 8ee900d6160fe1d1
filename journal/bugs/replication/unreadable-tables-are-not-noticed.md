# A running primary that cannot read its tables is not replaced

Found by the second member tester, a model. **Open**, and no fix was tried. After `chmod 0 data/base`, every request got 503 for all 70 s, while the status showed a primary and two standbys. Nothing is lost.

The disk probe writes beside the data directory, and the check of the data reads only two control files. The monitor's sessions are already open, and keep answering. A probe that opens a new session
to the ledger's database would notice it. The fault `unreadable_disk` crashes the server, so it does not show this, and no test does yet.
