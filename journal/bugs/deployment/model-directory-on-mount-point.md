# The playbook could not install a model on a mount point

**Found by** the dependencies tester, a model.

**Cause.** It renamed a sibling directory over `model-dir`, which fails for a mount point. Any entry, such as `lost+found`, also counted as a model.

**Fix.** It stages the files inside `model-dir` and moves `config.json` last, as `model generate` does. That file marks a model.

**Test.** `tests/deployment/test_playbook_roles.py`.
