# A sum for each source, in the register

## The problem

[Knowing bytes by their digests](content.md) left the proof of a source on its sender's disk, with a 32-bit tally in the record to say that it was the verdict's.
Whenever that chain broke, the flow could be proved only together with all of its receiver's others. Three findings were that one fault:

- A sender that had lost its disk could not vouch, which 0.2.0 could. The soak had gained an excuse for it.
- Soak seed 911844 at 34b6e76: a sender that opened its source again around the verdict had a tally that the verdict had not counted, and never vouched again.
- With three hosts losing disks at once, the black-box check read `data_lost` for a flow whose source was intact, because another flow's was gone.

To prove a flow by its own source alone, something that outlives both ends must commit to that source alone. So the question was only the grain, and the route.

## The grain

| A sum for each | Size | Why not, or why |
|---|---|---|
| Sending host | As the record was | One temporary file that is gone withholds the host's other flows. That is 0.2.0's rule, and would not have passed the check |
| Pair of hosts | Up to one for each flow | The same fault, and more bytes |
| Bucket of sources, up to a cap | Bounded | The same fault again past the cap, where Spark's coflows are |
| **Source** | About 20 bytes for a manifest entry | Chosen. A manifest's limits bound it |

The record goes out with each write, once a second while a coflow is read. So past 64 sources the sums are pages of the log, which is sent once. They are not always
there, because a second entry costs a keeper a few hundred bytes of memory and a stored record, for each of 50,000 coflows.

## The route

| Who tells the steward | Why not, or why |
|---|---|
| Senders, after the verdict | A disk that is lost in between, or a sender that is dead, leaves a hole |
| Senders, before it | One more hop for every stage, and a dead sender still cannot say |
| Receivers | No hop. But 20 bytes a flow meet at one host: 80 MB for 2,000 by 2,000 |
| **Receivers, but senders for sources of over 32 flows** | Chosen. Receivers remain the fallback for all |

32 was reasoned, not swept: up to there a source costs the steward under 700 bytes, about half a datagram.

Keeping each member's part apart, so that it could be taken back after a restart, would be a digest for each flow in the steward's memory. Instead the steward only adds, and checks once: sums of
sources and sums of receivers are sums of the same terms, so their totals must agree. If not, everyone tells again. That needs every receiver alive, where a verdict used to need none that had
finished. So a message also names the total that came before it. A member that restarts repeats from zero, is ignored, and the check still passes.

## Earlier formats

Format 1 recorded file times, and format 2 CRCs too. Both were shown to pass other bytes, so neither alone proves a replacement. Receivers read their flows after the upgrade instead, and
the sums are added to the record.

At first a copy that was lost before that read gave `data_lost`, where 0.2.0 would have fetched it. We had judged that CRCs and times together would only narrow the wrong answers. But 0.2.0
stamped a file by its times only if it had no writer, and on ext4, XFS and Btrfs any later write then moves the status-change time. Its one blind spot was tmpfs. So a sender now offers a source
that is on such a disk and has its old stamp, and the receiver serves it if the CRCs fit too.

| Still `data_lost` | What 0.2.0 went by |
|---|---|
| The source is on tmpfs, or the coflow is from format 1 | Times that a write can leave as they were |
| It was touched, not quiet, or its sender has lost its disk | CRCs alone, which self-checksummed pages defeat |
| Another of that receiver's flows cannot be had | A 32-bit hash of the times alone |

## What reading the code again found

| Fault | Found by | Now |
|---|---|---|
| An old disk served a version from before both ends had lost theirs, as long as it lacked some other flow and so could not make its sum | Reading, and then soak seed 1074234 at d610501 | The verdict says whether that can be so, and such flows need a proof |
| A copy that the verdict had counted in the same boot was doubted for having had a stand-in, and lost with another flow's source | Seed 1198674 | Only a verdict that comes with the share casts doubt |
| A reader of an unproven flow was refused for another flow's loss before its own sender had been asked. Only moved flows had 2 s for that | Reading | It is refused only after its own sender has failed to vouch |
| A restarted receiver let a stand-in replace bytes that a reader had had, once the former sender had confirmed them | Reading | It remembers that it has restarted |
| A slow reader's key could come to name a new, unproven copy, after the store had recovered in place. A read with an offset alone went on from a replacement without asking again | Reading. Neither was reproduced on a daemon | A read compares the digest that it located, and asks again |
| A flow whose earlier copy could not be read was fetched every 30 s for ever. Its test counted checks of the source, which that sender never made | That test, once the sender did | It rests until the next reader |
| For a second after an unproven copy had failed a read, its readers were refused unread | Seeds 4063277 and 4137770 at f8aa17d | It is read again first |
| Flows waited for ever behind a scout that a stand-in had taken before the bar came | Seed 1099201 | The offer frees the place |

The tally by which the steward sees that all receivers have compared had 32 bits, of half of each digest. A collision would have completed a coflow whose receivers held two versions of a source.
It now has 128, for 14 more bytes in a report for each side that has flows.

The soak's coflows are too small to reach pages, or senders' sums. So 40,000 seeds were also run with both thresholds at 1 or 2. They found one fault, which
had nothing to do with either: once the verdict no longer cast doubt on a moved flow, nothing woke a reader that had been waiting for the stand-in's word.

## The rules in detail, in 0.5.0

### Sums

A flow that is resumed or fetched again may come from a changed source. So versions are compared by *sums*, which add a hash of each flow's name, length and digest.

A later opening of a source [reads it first](../docs/sources.md), and offers nothing until the log has its sum. The source must be saved in the version of its last such entry. One with no entry has one version, and needs no word from its sender.

Receivers send a *summand* for each flow. For a *wide* source, of over 32 flows, the sender sends one sum instead. The totals over sources and receivers must agree, and the verdict records the sums.
Each takes about 20 bytes, and over 64 go into the log. Until then the steward holds 24 bytes a summand.

| Danger | Rule |
|---|---|
| A sender has lost its disk | Its share has the known sums, and a source that differs fails the coflow |
| A receiver has another version | Later openings offer digests. It takes a stand-in's bytes, or fails the coflow |
| It misses that offer | The sums differ, and after a second the sender offers again |
| A finished receiver, or a sender, is silent | Offers to the one are withdrawn. The other's receivers are asked for its flows |
| Nobody tells a wide sum | After 0.25 s receivers send summands. If one is lost, the verdict does without, unless a wide source was opened again |
| An old disk has another version | The verdict lists the receivers that may, and those need [proof](../docs/sources.md#after-the-verdict) |

### Readings

A flow can be read before the verdict, and then be lost or replaced. So a receiver that knows no verdict serves it only once the log has a *reading*: a hash of its name, length and digest. Shares list readings, and receivers reject copies that differ.

Readings are batched, and take under 1% of the steward's link: about 7,000 flows a second at 1 Gbps. Writes of up to 16 pass the others. Past 4,096 log entries, readings gather in the record until there are 16.
A steward heeds only members that have their last share, and after a gap a receiver takes the verdict only with a new share. Under a verdict of 0.3.0, readings prove nothing.
