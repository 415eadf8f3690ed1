# The tests of paths raced for ports

**Found by** repeating the timed tests to look for chance failures. `daemon/tests/paths.rs` failed 6 runs of 360 with `cannot listen for UDP`.

**Cause.** Each pair of engines took two ports from the kernel and let them go before it started. The engines of other tests bind many ports of the kernel's choice, and could take one meanwhile.

**Fix.** The pairs take ports below the kernel's range, each once, as `checks/daemons.py` does. No assertion changed, and 400 runs of 400 passed.
