# A firewall that passed only the listed ports left calls without an answer

**Found by** an earlier test.

**How it showed.** A submission got `unavailable`, and `check` passed.

**Cause.** Seven of eight messages left from ports that the firewall dropped.

**Fix.** Messages begin at the listed port, and [every retry takes it too](one-dead-path-of-four-stalls-flows.md). The coflow is now admitted, and fails with `host_lost` and the advice to look for a filter. `check` fails on the host behind the firewall, and `check --peers` on any other.

We could have sent one stripe from the listed port, so that the coflow completes. The cluster would then run on one stripe of sixteen with nobody told.

The script asked for a plain `check` to fail on the sender. That is documented to fail only for a host's own trouble, so it now asks for both checks above, for their cause, and for `host_lost`.

**Test.** The script `blocked_data_ports_hang_coflow.py`, and `both_ends_find_ports_that_work_and_keep_them_through_any_retries`.
