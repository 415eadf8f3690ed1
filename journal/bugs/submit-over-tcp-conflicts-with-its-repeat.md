# `submit --id` over TCP conflicted with its repeat

**Found by** tests of the client fixes.

**How it showed.** On a cluster of one machine, a submission at a loopback address was repeated at another address, and got `conflict`.

**Cause.** The fix for [repeats at another host](repeated-submit-conflicts-at-another-host.md) began to declare sizes at loopback addresses.

**Fix.** Nothing is measured over TCP, as before.

**Test.** The script `submit_over_tcp_conflicts_with_its_repeat.py`.
