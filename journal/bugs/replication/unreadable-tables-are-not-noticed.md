# A running primary that could not read its tables was not replaced

**Found by** the second member tester, a model.

**How it showed.** After `chmod 0 data/base`, every request got 503 for all 70 s, while the status showed a primary and two standbys. Nothing was lost.

**Cause.** The disk probe wrote beside the data directory, and the check of the data read only two control files. The monitor's sessions were already open, and kept answering.

**Fix.** The probe checks that the member may open each file of `base` and `global`. A new session as the probe was rejected: it also fails at `max_connections`, and reads only catalogs.
**Still open:** a tester of this fix, a model, deleted the database's directory, which the probe does not notice; nor does it notice an I/O error in a table. That needs the catalog's list of files.

**Cost.** About 1,300 `access` calls a second.

**Test.** `test_a_running_primary_that_cannot_open_its_tables_is_replaced`.
