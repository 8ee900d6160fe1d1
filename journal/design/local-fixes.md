# Small fixes by root cause: SQL files, the heap, admin bodies and replies as history

## The current SQL functions

The 17 migrations held 115 definitions of 73 functions and views; `record_progress` had five. Every change copied a whole
function into a new migration, so no diff showed what it changed.

| Option | Result |
|---|---|
| Generate each migration from the function files | A generator, and a test that its output is current. The copies stay |
| Apply the files whenever their hash differs from a stored one | An older program would put its own functions back during an upgrade |
| **Apply the files after any migration, in its transaction** | Only a program with a newer schema writes. A change needs a migration, which can be empty |

The 21 files were cut from the migrations by a script. On a database with all 17 migrations, applying them left
`pg_get_functiondef()` of every function, and the view's definition, byte for byte unchanged.

## A crash in `malloc_trim` under ASan (O69)

ASan replaces `malloc`, so glibc's arena is initialized by the first `malloc_trim()`, without a lock. A program whose four threads
call `ReleaseFreedHeapMemory()` at once failed in 284 of 300 runs under clang's ASan. With one call during static
initialization it failed in 0 of 300. Omitting the call under sanitizers would have made their builds differ from the release.

## An edited `state` got 200 (O19)

`{"suspended": false, "state": "suspended"}` is both the repeat of an unsuspension and an attempt to suspend through the
read-only field. 0.7.0 accepted it with a warning header. The body now has `state_checksum`, so the two differ. The name is not
`etag`, which would promise a conditional write. A body without the checksum, as from a client with fixed fields, is compared with
the tenant's current state; only its repeat gets a 400, which changes nothing. This replaced the check in the ledger client.

## Admin fields that were discarded (O75)

Key creation used the generation endpoints' reader, which ignores `name`, `metadata` and other annotations. The bodies of `GET` and
`DELETE` were not read at all, so `DELETE /admin/tenants/a` with `{"key_id": …}` deleted the whole tenant. The router now refuses
any field there.

## A reply that returns as history (O74)

LiteLLM adds `provider_specific_fields` to a reply, and OpenAI's SDK `parsed`. An assistant message may now have both, and
empty `refusal`, `reasoning_content`, `thinking_blocks` and `images`. Ignoring every unknown field of a message was rejected:
non-empty `tool_calls` or `reasoning_content` would silently leave the prompt. Three turns through LiteLLM 1.117.1 pass, as objects and as
dictionaries, streamed and not. That version also passed on 0.7.0, so the regression test is the parser's, with the reported body.

## Three failures of the full test run on overloaded cores

**A settlement was never attempted while commits stalled.** `AVisibleButUnreplicatedSettlementIsNotConfirmed` hung in 11 of 32 runs, and in 0 of 32 on
0.7.0. My first guess, a row lock of maintenance, was wrong. PostgreSQL's statement log showed that the tenant poll now shares the owner's connection. Calls that
were submitted together had one deadline, which the first used up, and the retries kept their order. On a failing connection they now go one at a time: 0 of 36.

**A ledger stayed without a primary.** `test_a_diverged_member_keeps_its_data_until_the_clone_is_complete` failed once here, and in 1 of 12 runs of 0.7.0.
The diverged member's log showed a new `primary_conninfo`, while the same WAL receiver kept its connection to a candidate that had yielded. With two
upstreams, the member supported nobody. The monitor now ends such a receiver while there is no primary. A test that only changed the candidate passed
without the fix, and the fix never acted in 27 further runs, so the race is narrow. The regression test freezes the startup process in its place:
it failed 2 of 2 times before, and passes 6 of 6.

**Clients took the ledger's descriptors.** `test_gateway_serves_at_its_open_file_limit` failed in 7 of 24 runs, and in 0 of 24 on 0.7.0. A timer read
the open-file limit, so a lowered one was applied late, and the ledger's workers could not connect meanwhile. That window is old; I did not find why the
workers now fall into it. Each accept now reads the limit: 0 of 42.
