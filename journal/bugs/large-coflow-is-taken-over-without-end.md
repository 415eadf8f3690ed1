# A large coflow was taken over without end

**Found by** a tester of the limits.

**How it showed.** After one restart of a member, or one reroute, a coflow of 2,400,000 listed flows never had a verdict. Other stages took up to 33 s, and keepers reached 1.4 GiB.

**Cause.** The steward cut its whole log into shares in one step of several seconds, and acknowledged nothing meanwhile. A keeper took over after 1.5 s, did the same, and was replaced in its turn.

**Fix.** A steward works in [steps](../steps.md), and its host does everything else between them.

**Tests.** `large_coflow_is_taken_over_without_end`, and `control/steps.rs` in Rust.
