# A test failed now and then on a segment that the daemon had just removed

**Found by** the fixer of sources, once, with the test's name cut off. Repeating the 14 tests of `service/versions.rs` on a busy machine showed it in 1 run of 60:
`a_source_that_was_written_again_with_the_same_bytes_is_sent_again` got `NotFound` in `cut_segments`.

**Cause.** The helper lists a running daemon's segments and then opens each to cut it. After a refetch the daemon removes the segment that was cut before, and can do so between the two steps.

**Fix.** The helper passes over a segment that is gone, and still cuts every other. The assertions are unchanged, and so is the product.
