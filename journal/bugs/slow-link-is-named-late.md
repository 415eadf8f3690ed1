# Under load, a slow link is named late to some stages

**Found by** the checker of the fixes to slow hosts, who ran `tagflow bad-host --faults slow-link` again.

**How it showed.** The manual says that a slow link is reported after about 1 s, and in the published runs every stage that waited 2 s had been told.
Each cell is one run, on a machine with a load of 100 to 500 on 32 cores: when a client first heard, and the stages that waited 2 s untold.

| Daemon | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| `7c0bd325`, of the published runs | | 0.7 s, 0 of 36 | |
| 0.3.0 | | 0.7 s, 0 of 39 | |
| `7186010a` | 0.6 s, 9 of 65 | 3.0 s, 34 of 67 | 0.7 s, 17 of 60 |
| `88defccc` | 0.7 s, 11 of 64; 0.7 s, 1 of 58 | 3.0 s, 34 of 49; 1.9 s, 17 of 62 | 1.8 s, 56 of 74 |

The stages that involve the host took 2.2 to 2.8 s on seed 12, against 1.8 s with the two older builds. No healthy host was named, and no byte was wrong.
A slow disk was named after 0.6 s, and to every such stage, on seeds 11 and 12.

**Cause.** [The room for queues that are apart](one-queued-path-holds-whole-uplink.md) takes a receiver whose pong is passed to have a queue of its own, since one queue keeps order. But the host's ports take turns at its link, as under `fq`.
At a tenth of the rate, its pings passed one another by up to 36 ms, against a margin of 10. One pass put a receiver apart for 2 s. A trace of the slow host showed two to five apart nearly throughout, and up to 5.7 MB allowed
to wait in the machine where 0.12 MB should. So the machine was seldom found backed up, and the gauge mostly read 40 to 95 MB/s for a link of 12. The longer queue made more pings pass.

**Fix.** A receiver is apart only if its pong is passed by 125 ms, or twice with no prompt one between. A prompt pong ends it (`paths/uplink.rs`).

| Rule | Seed 11 | Seed 12 | Seed 13 | Share beside a queue of a hundredth, simulated |
|---|---|---|---|---|
| As it was | | 3.0 s, 27 of 56 | | 89% |
| A pong that is not passed ends it | 1.4 s, 0 of 51 | 1.3 s, 0 of 40 | 0.7 s, 0 of 46 | 67% |
| That, and it takes two passes | 0.8 s, 0 of 44 | 0.7 s, 0 of 40 | 0.7 s, 0 of 43 | 36% |
| The fix | 0.6 s, 0 of 46 | 0.6 s, 0 of 33 | 0.7 s, 0 of 45 | 89% |

Each cell is one run, at a load of 50 to 180. The two middle rules failed `a_queue_in_the_machine_to_some_receivers_holds_up_no_other`: a long queue's second pong comes late, and nothing may have been asked that could pass it.

**Wrong guesses.** Single runs without the rule for senders that lag, or without the modest claim of a host that was held back, had also been quick. Neither was changed. The slow host does take all its senders for lagging,
and its downlink's gauge flickers, but the uplink's is enough to name it.

**Cost.** Beside a receiver's own queue of a tenth of the link, another stage gets 83% in simulated time, where it got 86%.

**Left.** A link of a hundredth of its rate may reorder by over 125 ms, and one that is slow only inwards has just the downlink's gauge. Neither was tried.

**Tests.** `a_slow_links_disorder_puts_no_receiver_apart` fails without the fix. `tests/faults/starving/slow_link_is_named_late.py` needs about 9 GB of memory. It passed four runs of four with the fix.
Beside those, the old rule failed one of two, with 4 of 51 untold, so the script catches it only some of the time.
