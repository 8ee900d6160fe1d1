# The admin API ignored `state` and unknown query parameters

**Found by** the clients tester, a model.

**Symptom.** `PUT` with `{"state": "suspended"}` and `POST …/keys?revoke_others=true` succeeded, but suspended and revoked nothing.

**Cause.** `state` was ignored so that the body of a `GET` can be sent back. Only the request listing checked its query.

**Fix.** `state` without `suspended` gets 400, and every tenant route declares its parameters.

**Tests.** `test_state_is_accepted_only_beside_suspended`, `test_unknown_query_parameter_is_refused`.

## The same mistake, twice more

Another clients tester, a model, edited `state` in the body of a `GET`, where it stands beside `suspended`. That returned 200 and changed nothing.
`/admin/status` and `/admin/summary` also still ignored their query.

The query now gets 400. So does a `state` that no `GET` returns, or `deleted` for a tenant that is only suspended.

**Failed attempt, undone.** We required `state` to describe the tenant before or after the `PUT`. That refused the repeat of an ordinary edit of `suspended`, even the gateway's own
after a lost reply, so a change that had taken effect got 400 (the gateway tester, a model).

**What remains.** Such a repeat and an edit of `state` are the same body for the same stored tenant, so no rule can refuse only one. `suspended` wins, as in `tenant import`, and the response
has the header `x-warning`. Those cases of `test_edited_state_is_refused` are expected failures.

**Tests.** `test_edit_of_suspended_can_be_repeated`, `test_settings_can_be_sent_back_in_every_state`, `test_status_takes_no_query_parameter`.
