# An `Exchange` never replaced a lost host while its tenant was at its limit on coflows

**Found by** the tester of the clients.

**How it showed.** A receiver died, and the shuffle failed with `host_lost` though every other host had room.

**Cause.** [Our trial of a stand-in](exchange-fails-on-full-stand-in.md) is a new coflow. Its refusal for the quota was taken for a lack of room.

**Fix.** If no host passes, the partitions go to a receiver of the shuffle that refuses even an empty trial for a quota or for load.

**Cost.** If that host has no room, the shuffle fails at once, and not after the host timeout, within which the lost host might have returned.

**Test.** `python/exchange_at_coflow_quota_never_replaces_host.py`. A later tester's `python/exchange_at_quota_picks_full_stand_in.py` shows the cost, and is expected to fail.

**A drain went unseen too.** The same tester found that a trial which is refused for the quota hid a draining host, and the first batch then failed the shuffle. After such a refusal, the client now asks which hosts are available. That asks every host of the cluster, and takes 2 s if one is silent. The test is `python/exchange_at_quota_names_draining_host.py`.

**Why the room is still unknown.** A trial of the real size does not help: the steward can refuse it for the quota before the stand-in is asked. No call gives a tenant another host's free space. A fix needs one, or a reroute that can be refused without failing its coflow.

**A lead that did not repeat.** A trial was said to have raised `SourceMissingError` on starved cores. It names a batch that a sealed shuffle can never get, so it could fail as it is admitted. But `_trial.ask` returns such a refusal, and 1,600 trials on one core were all admitted: on open and complete shuffles, half of them while daemons were paused at random.
