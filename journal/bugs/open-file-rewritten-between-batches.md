# An open file that was rewritten between batches completed with two versions

**Found by** tests of the sources.

**How it showed.** A producer preallocated a file, kept it open and added its first half as a batch. It then wrote the whole file anew and added the second half. The coflow completed with 1 MiB of each version.
If the file was closed for each call, it failed with `source_changed`, as it should.

**Cause.** A regression of [the fix for quadratic reading](preallocated-spill-is-read-quadratically.md). A file that had a writer counted as ending with its extent, so the second batch seemed to name only
appended bytes, and the first was not checked.

**Fix.** That fix is undone. A source counts as having seen its file's whole length.

**Cost.** Each batch from a preallocated file has the earlier ones read again.

**Tests.** The script `open_file_rewritten_between_batches.py`, and `what_follows_an_extent_is_of_its_version_even_if_the_file_has_a_writer`, which asserted the mistake before.
