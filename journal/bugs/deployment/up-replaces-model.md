# `up` silently replaced a model

**Found by** the operator tester, a model.

**How it showed.** After a typo in `config.json`, `up` generated the default model over the existing one, and served other tokens. It also
overwrote the model that a concurrent `model generate` had just written to `--model-dir`.

**Cause.** Every error of loading the configuration counted as an absent model, and the check preceded the directory's lock.

**Fix.** Only a missing `config.json` counts as absent, and that is checked again under the lock.

**Tests.** `test_up_model.py`.
