# An install on a running ledger host could stop its etcd

**Found by** the test suite, on a loaded machine. `test_replacing_the_primary_host_loses_no_request` got no new primary: one etcd had
exited with `Permission denied` two minutes earlier, while another test installed the archives again.

**Cause.** `install_host.sh` extracted over the live files. Each was briefly absent or incomplete, and secrets belonged to root until
`systemd-tmpfiles` ran. Services read their keys for each connection. The supervisor of etcd loaded its key outside the handler of
`OSError` in one probe, and so killed etcd. systemd would have restarted it; the test's hosts do not.

**Fix.** The script sets the groups in a staging directory, and renames each file into place. The probe treats an unreadable key as no answer.

The first version still deleted all units first. The gateway tester, a model, showed that a failed install then left none. Obsolete units
are now deleted last.

**Tests.** `test_host_install.py` and `test_unreadable_key_causes_no_rebuild_and_no_error`.
