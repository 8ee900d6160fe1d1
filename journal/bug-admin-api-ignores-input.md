# The admin API ignored `state` and unknown query parameters

**Found by** the clients tester, a model.

**Symptom.** `PUT` with `{"state": "suspended"}` and `POST …/keys?revoke_others=true` succeeded, but suspended and revoked nothing.

**Cause.** `state` was ignored so that the body of a `GET` can be sent back. Only the request listing checked its query.

**Fix.** `state` without `suspended` gets 400, and every tenant route declares its parameters.

**Tests.** `test_state_is_accepted_only_beside_suspended`, `test_unknown_query_parameter_is_refused`.
