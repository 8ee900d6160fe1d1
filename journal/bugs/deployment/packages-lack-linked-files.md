# The packages lacked files that their manual refers to

**Found by** the packages' developer, a model, who checked every link and path of the installed manual.

**Symptom.** The definitions of the bodies of `/admin/status` and `/admin/summary`, five scripts in `tools/` and the journal were missing from both packages.

**Cause.** Only `deploy/`, `docs/` and `examples/` were installed.

**Fix.** They are installed at the paths that the links use.

**Test.** `test_package_has_the_files_that_its_manual_refers_to`.
