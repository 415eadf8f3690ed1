# Reroutes passed the limit on the memory of manifests

**Found by** reading the code. A steward that refused batches with `overloaded` still took reroutes, which can name sources, up to 64 MiB for each coflow.

**Cause.** A reroute was checked against its tenant's quota and its coflow's limits, and not against the host's.

**Fix.** One that compresses to over 1 KiB is checked as a batch is. Unlike a batch, it never fails its coflow by being refused.

**Cost.** A large reroute can get `overloaded`. Small ones still pass, since a coflow with a dead host has no other way out, so each coflow can add up to 1,000 of them past the limit.

**Test.** `a_host_that_keeps_large_manifests_takes_only_small_ones_until_a_release` in `crates/protocol/tests/control/limits.rs`.
