# The playbook's upgrade from 0.7.0 stopped WAL archiving until its last step

**Found by** the restore tester, a model.

**Symptom.** Segments stayed unarchived for 93 to 134 s, and without bound after an interrupted run.

**Cause.** A controller's restart installs its host's whole archive. That replaced the Python modules which the running PostgreSQL's `archive_command` of 0.7.0 imported.

**Fix.** 0.7.0 can no longer run beside this release. A member of 0.8.0 loads no file of the archive: its hooks run `moeserve ledger-member`, whose subcommands keep their arguments.
Nothing tested that, so both upgrade tests now require a segment to be archived while the previous member runs with the new package and archive. The playbook also ends by checking the archive.

**Tests.** `test_upgrade_survives_a_broken_package_and_an_interruption_without_a_failed_request`, `test_a_backup_of_the_previous_release_is_restored_after_the_upgrade`.
The first runs with the default `ledger-timeout` again, in place of 60 s. Their archive checks guard the next upgrade; they do not fail for an upgrade from 0.8.0 to itself.
