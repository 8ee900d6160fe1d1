# A power loss after `install_host.sh` left empty files

**Found by** the operator tester, a model.

**Cause.** `tar` does not sync, so units, configuration and secrets were only in the page cache for up to 30 s after the script's exit.

**Fix.** The script syncs their file systems before it exits.

**Test.** `test_host_install.py`, which copies a loop device's image right after the install.
