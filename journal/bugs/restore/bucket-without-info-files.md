# A bucket that had lost only its info files got no backup or WAL

**Found by** a review of the known issues, by a model.

**Symptom.** It stayed unusable until an operator moved its objects, so it could not restore a later loss.

**Cause.** Objects moved one at a time, by a copy and a removal. An interruption would have split a complete backup between two prefixes, so such a bucket was left alone.

**Fix.** All objects are copied first. They are removed only if the listing is unchanged, the manifests first. A complete backup is therefore always whole under one prefix, and an operator who restores the info files during the copy keeps the stanza.

**Rejected.** A second stanza name beside the old files: every command, the restore and the manual would have to find the current name.

**Cost.** The bucket holds the objects twice during the move, and other repositories' base backups wait for it.

**Tests.** `test_a_bucket_without_info_files_gets_a_backup_and_wal`, `test_a_failed_move_splits_no_complete_backup`, `test_no_object_is_removed_if_an_info_file_returns_during_the_move`.
They replace the two cases that required such a bucket to stay unchanged.
