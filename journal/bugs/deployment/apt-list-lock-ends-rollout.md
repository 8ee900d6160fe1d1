# A concurrent `apt-get update` ended the playbook

**Found by** the dependencies tester, a model.

**Cause.** `DPkg::Lock::Timeout` covers only dpkg's locks, not those of apt's lists and downloads.

**Fix.** Each `apt-get` is repeated for up to 300 s while it reports a held lock. That replaces the option.

**Test.** `tests/deployment/test_playbook_roles.py`.
