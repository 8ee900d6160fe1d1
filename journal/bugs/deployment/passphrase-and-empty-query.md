# An encrypted TLS key froze the gateway, and an empty query got 400

The clients tester, a model, found both. The tests are in `test_connection_faults.py`.

| Symptom | Cause | Fix |
|---|---|---|
| SIGHUP with an encrypted key froze the gateway | OpenSSL's default callback asked for a passphrase, on the event loop | The callback fails, so the previous certificate stays |
| `/v1/requests?` got 400 | Boost.URL reports one empty parameter, which was refused as unknown | A parameter without name and value is skipped |
