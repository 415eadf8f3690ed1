# One flipped bit dropped senders from a read, or gave another flow

**Found by** a tester of the clients.

**How it showed.** Over TCP, `Tagflow-Frames: 9` became 8, and eight senders came with no error. A bit of the request gave flow 3 for flow 2, under its own checksum.

**Cause.** No checksum covers the count or the request, and the clients threw away the rest of the body.

**Fix.** A byte after the last frame is damage. A resumed read must have the frames that were left, which also catches a batch that was withdrawn meanwhile. Each answer names its request in `Tagflow-Subject`.
An answer without that header is taken, since losing it and changing the request are two faults. Spark's reader uses only the Unix socket, and no count.

**Test.** `flipped_bit_changes_what_is_read` and `test_checksums.py`.
