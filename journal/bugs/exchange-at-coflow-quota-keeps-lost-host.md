# An `Exchange` never replaced a lost host while its tenant was at its limit on coflows

**Found by** the tester of the clients.

**How it showed.** A receiver died, and the shuffle failed with `host_lost` though every other host had room.

**Cause.** [Our trial of a stand-in](exchange-fails-on-full-stand-in.md) is a new coflow. Its refusal for the quota was taken for a lack of room.

**Fix.** If no host passes, the partitions go to a receiver of the shuffle that refuses even an empty trial for a quota or for load.

**Cost.** If that host has no room, the shuffle fails at once, and not after the host timeout, within which the lost host might have returned.

**Test.** `python/exchange_at_coflow_quota_never_replaces_host.py`. A later tester's `python/exchange_at_quota_picks_full_stand_in.py` shows the cost, and is expected to fail.
