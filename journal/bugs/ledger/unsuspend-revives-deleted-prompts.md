# `unsuspend` revived the prompts of a deleted tenant

**Found by** the billing tester, a model.

**Symptom.** After `tenant delete`, `unsuspend` and `add-key` within 2 s, the new key read the old prompts for the whole resume window.

**Cause.** The purge selected tenants by `deleted_at`, which the unsuspension clears.

**Fix.** `tenant_deletions` records each deletion, with the ids of the tenant's keys until then. Content of those keys is unreadable at
once, and is purged later. Times cannot decide that: a gateway may accept an old key's request just after the deletion.

**Tests.** `UnsuspensionRevivesNoDeletedContent`, `test_deleted_prompts_stay_deleted`.

**Cost.** One index lookup for each read of content.
