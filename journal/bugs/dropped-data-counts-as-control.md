# Data that was dropped counted as control bytes

**Found by** work on the transport, while timing [a test](tests-that-failed-on-a-busy-machine.md).

**How it showed.** Behind a network that repeated a fifth of all datagrams, a receiver of 320 MB reported 70 MB of control bytes. The repeats account for about 64.

**Cause.** Every datagram that gave no flow bytes was counted as a message. So was data that came twice, was damaged, or was sealed for a session that a restart had ended.

**Fix.** Such data counts as overhead alone.

**Test.** `data_that_is_altered_or_repeated_counts_as_no_control_bytes` in `crates/daemon/tests/paths.rs`.
