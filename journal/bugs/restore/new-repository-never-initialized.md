# A repository whose first write failed never got a backup

**Found by** an operator tester, a model, with a repository that was full for its first 40 s.

**Cause.** `stanza-create` left a temporary file, and then refused the nonempty directory.

**Fix.** The schedule removes that file from an uninitialized repository once it is 30 s old. The tester once saw `backup directory not empty` after
a path changed during a backup, and could not repeat it. That case is not covered.

**Test.** `test_only_the_stale_file_of_a_failed_initialization_is_removed`.
