# The admin API ignored `state` and unknown query parameters

**Found by** the clients tester, a model.

**Symptom.** `PUT` with `{"state": "suspended"}` and `POST …/keys?revoke_others=true` succeeded, but suspended and revoked nothing.

**Cause.** `state` was ignored so that the body of a `GET` can be sent back. Only the request listing checked its query.

**Fix.** `state` without `suspended` gets 400, and every tenant route declares its parameters.

**Tests.** `test_state_is_accepted_only_beside_suspended`, `test_unknown_query_parameter_is_refused`.

## The same mistake, twice more

Another clients tester, a model, edited `state` in the body of a `GET`, where it stands beside `suspended`. That returned 200 and changed nothing.
`/admin/status` and `/admin/summary` also still ignored their query.

`state` must now describe the tenant before or after the `PUT`. Requiring it to agree with `suspended` would refuse the usual edit, which changes only `suspended`.
The check reads the ledger, because a gateway's copy of the tenant can be 0.25 s old. It first ran again when the gateway repeated a write whose reply was lost, and so refused
a change that had taken effect (the gateway tester, a model; `RepeatedAttemptDoesNotCheckTheStateAgain`). `active` and `cap_reached` are interchangeable, since
either can replace the other between the `GET` and the `PUT`.

**Cost.** The repeat of such an edit gets 400 once it has taken effect: that body is also what an edit of `state` gives. The error names the current state.
`tenant import` still ignores the column, as documented, because importing a file again must succeed.

**Tests.** `test_edited_state_is_refused`, `test_settings_can_be_sent_back_in_every_state`, `test_status_takes_no_query_parameter`.
