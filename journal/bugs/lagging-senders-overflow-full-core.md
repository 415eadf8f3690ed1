# Senders behind a full core escaped the window

**Found by** tests of the transport's fixes.

**How it showed.** One all-to-all stage on two racks lost 235 to 470 MB where 0.3.0 lost 35 to 72, and small stages took two to three times as long.

**Cause.** [The rule for senders that lag](two-slow-senders-starve-healthy-stage.md). Rack-mates pass all senders behind the core, and each of those got a window of its own, though they stand in one queue.

**Fix.** Under a loss limit, their own or the downlink's, senders that lag share one window. The scripts now lose 57 and 92 MB, and the median small stage takes 95 to 100 ms, as in 0.3.0. A deep queue that loses nothing still fills further than it did.

**Test.** The scripts `lagging_senders_overflow_full_core.py` and `lagging_senders_overflow_full_core_default_policy.py`. It has no simulated test yet.
