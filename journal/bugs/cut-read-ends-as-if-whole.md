# A read that had timed out then ended as if whole

**Found by** a tester of the clients.

**How it showed.** After `asyncio.wait_for` had cancelled one step of `read_many`, the next ended the loop with one flow of two.

**Cause.** A Python generator that has raised is finished.

**Fix.** The clients' iterators raise again. In Rust, a body that has broken stays broken.

**Test.** `test_a_read_that_has_raised_never_ends_as_if_whole` and `test_nor_does_one_that_was_cancelled`.
