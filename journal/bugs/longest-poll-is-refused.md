# Rust's `poll` with `Duration::MAX` got `bad_request`

**Found by** reading the code.

**Cause.** The client sent the milliseconds as 128 bits, and the daemon parses 64. `watch` and `submit_and_poll` did the same.

**Fix.** The number saturates, and the daemon cuts it like any long wait. It has no cost.

**Test.** `a_poll_may_have_the_longest_duration`.
