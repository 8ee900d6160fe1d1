# Hosts kept reading a weights file that had been replaced

**Found by** the core tester, a model. After the documented repair, requests failed until the hosts were restarted.

**Cause.** The store opened the file once, and the generator replaces it by a rename.

**Fix.** A failed read is repeated on the file that now has the path. The store keeps that file only if the expert passes its
checksum there, so a directory that was regenerated with another seed does not displace a mostly intact file.

**Tests.** `ReadsReplacedFileOnlyIfItRepairsTheFailedExpert`, and `test_regenerated_weights_are_read`, which was an expected failure.

**Cost.** A damaged expert is read twice for each attempt.
