# Refusing overload that enters at many hosts

**Kept: overdue transits show a jam, at some hosts or everywhere, and the [limit](overload.md) holds only for coflows that would enter it.**

The first limit was built and measured with one to six hosts taking the calls. With 60 it [refused almost nothing](bugs/overload-of-many-hosts-is-not-refused.md).
It had the opposite fault too: one slow receiver had all of a tenant's stages refused at a host, whether or not they named it.

## The rule

| Question | Before | Now |
|---|---|---|
| Is a late member a fault? | If it has missed two repeats, which takes some tens of milliseconds | If it has been quiet for 250 ms while other peers are prompt, or is suspect, and does not say that it is behind. Strain slows both |
| When does a limit begin? | When a slow transit ends, or 64 are under way | When one is overdue |
| How many may be under way? | Eight, and fewer after a slow end | Eight, and fewer as the oldest ages. So a host that sees no end still closes |
| Grace | 32 at each host | The same for a slow disk. Under strain, or past 1.25 s, 192 for the whole cluster |
| Whom does it refuse? | All | Those that name a jammed host. All, once about three transits in a row wait for most of their members and have no host in common |

## What was tried

Real daemons ran in the quick profile on a busy machine, all 60 on one core. Each row is one run.

| Build | Offered a second | Ended a second | Left after the load |
|---|---|---|---|
| Before | 300 | 4, in the fourth 10 s | 8,358 after 35 s |
| The rule, at one host | 300 | 81 | None after 5 s |
| The rule, spread | 300 | 65 | None after 5 s |
| The rule, spread | 518 | 59, of a peak of 52 | None after 5 s |
| The cluster also shares the least limit | 554 | 47, of a peak of 55 | None after 5 s |
| With the fixes for slow hosts and disks | 405; 475; 478 | 52; 50; 56, of peaks of 40; 48; 48 | None after 5 s |

Sharing the least limit keeps about 200 calls under way in place of 310, and ended fewer, probably since less work shares each wake-up. It was dropped.

Finding the slow host took four tries. In the control plane's tests, one host gets 100 stages a second among 40 hosts. Nine in ten name a slow machine, of one or four daemons, whose disk, uplink or CPU is slow. The table counts the other 100 that were refused, over those six cases.

| Rule | Refused |
|---|---|
| Blame each overdue transit's most often awaited member, and keep all that were ever blamed | 6 to 40 |
| Blame afresh until the first refusal, prefer hosts that no prompt transit has cleared, and let one stage try a host that has none under way | 0 in five cases, and 6 |
| A stage is held back only by one whose worst hosts it names too | 0 |

The 6 came from one straggler that waited for the slow host and a sound one. The flood named the sound one often, so no stage could ever try it.

Options that were not built:

- **A limit for each peer, and no jam everywhere.** A host would have to find each of 200 receivers late by itself, which is 400,000 stages for 4,000 hosts.
- **Members refuse.** They see all of their load. But a share, a ballot and their undoing are a large part of a small stage's work, so at ten times the peak the refusals would be the overload.
- **The link's strain alone.** It [saw nothing](overload.md#which-signal) while bytes starved beside real-time control. It is used to tell overload from a fault, and to end the grace.

## The thread that looks at unsynced sources

The tester saw it take 23% of the core, in 2d06bebc. There it slept and woke for each source, and opened each file to hash its mounts. Both have since gone.
In three profiles of the collapse, one with unsynced files, it was not among the five busiest threads, and under this rule it took 1.1%. We did not profile 2d06bebc again.

## Costs and limits

- **Six real-time hosts at ten times their peak end 10 to 25% fewer stages than before.** In `refusals_crowd_out_stages.py`, five runs of the old limit ended 386 to 424 a second. Four of early forms of this one ended 294 to 305, and six with the round's other changes 340 to 412.
  The cause is not known. Our guess is that a prompt transit clears hosts of a jam that is really everywhere, and lets a flood in.
- One late host among the eight of `volleys` has 345 stages refused where it had 267, and the others' median falls from 321 ms to 8.
- The first 1.2 to 1.8 s of an overload is admitted, since strain is reviewed once a tick. At ten times the peak that was about 950 stages, and few ended in the first 5 s.
- Each host may always have one transit under way. So 4,000 hosts that each submit one stage in half a minute refuse none, and those stages must simply complete.
- A stage that waits for a slow host is told from one that waits for all only by its neighbours. A host whose last three stages each met another slow machine refuses others too, until one is prompt.
- `rack`, `crowd`, `blocks` and `volleys` have no refusal in the simulator, before or after, and the same times.
- So do 4,200 simulated hosts at 400,000 tiny stages an hour, with one host in a hundred up to 0.9 s late, or with syncs of 0.6 s: all 1,647 complete. The simulator's hosts take no time to compute, so that shows only that nothing sound is refused.
