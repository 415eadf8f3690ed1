# Where the time goes

**At full size the machines mostly wait, and the tail is a few slow machines.** At the customer's rate the stream took 6.5 times its limit,
and a first wide stage 45 times, since it was admitted eight times over. [After the first changes](#the-second-run), on calmer machines, they took 4 and 5 times.
[The third run](#the-third-run) has shares at 4,000 senders in 0.2 s and no collapse, but **the same 4 to 5 times.**

## The question for many machines

On one machine, 200 daemons have a fiftieth of a core each, so nothing there says what limits the target's tier:
4,000 senders, 200 receivers and 400,000 stages an hour. Where does a stage's time go at that size, when receivers
have their own cores, links and disks? And does a stage of 4,000 senders with no sessions end, or collapse?

## Method

`scripts/tier` ran [as the manual says](../docs/workloads.md#a-tier-on-many-machines), on the shipped build of afc680dd with
its steps logged. That is 0.7.0 before any work on speed. Each figure is from one run.

- **Hosts are at full size, and links are not.** 4,050 senders ran on 150 virtual machines, and 200 receivers on 100. Each machine had three
  EPYC cores, and no daemon had a raised priority. All senders joined within 6.1 s.
- The machines' network is a tunnel in user space. Between two idle machines TCP got 0.87 Gbps, a 29th of the target's link.
  So each daemon had `link.gbps = 0.4`. Flows kept their real sizes, of 10 to 100 kB. The least round trip was 1.5 to 1.8 ms, and an idle sync 0.35.
- **The machines were noisy.** Under load the hypervisor took 12 to 19% of their time on average, and about 60% of the worst ones'.
- **The limit** of a stage is four hops, two syncs, and its busiest machine's bytes at 0.8 Gbps, with nothing else running. It counts no
  processor time and no other stage. A daemon paces itself at half that rate, so a stage with one busy receiver cannot get under twice its limit.
- Clocks were compared with one machine's before and after each run, so a time on another machine is good to about 1 ms.
- Every byte was read back and was right, but for the first wide stage, which was not read, and the overload below.

## The table

Times are milliseconds from a stage's arrival. A phase's three figures say when half of the stage's hosts had ended it, 90% and the
last. For a stream they are the median stage's. *Shared* means that a member has its share, and *opened* that a sender has its source.

| | 60,000 an hour: up to 8 senders | 9 to 100 | 101 to 1,000 | One stage of 4,050 by 200 | The same, with no sessions |
|---|---|---|---|---|---|
| Stages | 384 | 72 | 15 | 1, of 8.1 GB | 1 |
| **Mean** | **70** | **358** | **3,635** | **10,353** | **104,600** |
| Median; slowest 1% | 46; 491 | 249; 2,338 | 2,405; 18,074 | | |
| **Limit** | **5.2** | **37** | **781** | **1,566** | **2,342** |
| Mean over the limit | 13 | 9.6 | 4.7 | 6.6 | 45 |
| The steward has the call | 1.7 | 2.0 | 5.8 | | 20 |
| Shared | 4, 6, 7 | 5, 10, 21 | 21, 40, 87 | 899, 1,715, 2,158 | 1,705, 4,496, 5,794 |
| Opened | 5, 6, 6 | 6, 12, 20 | 28, 45, 97 | 1,035, 1,723, 2,163 | 1,803, 4,545, 5,939 |
| Saved | 28, 31, 31 | 99, 204, 241 | 1,232, 1,400, 2,385 | 7,831, 8,330, 10,316 | 33,105, 34,934, about 104,500 |
| The steward has all reports | 34 | 242 | 2,391 | 10,321 | |
| Answered | 46 | 249 | 2,405 | 10,353 | `unavailable` once |
| Tail, from 90% to the last | 0 | 37 | 985 | 1,986 | 70,000 |

The last column's end is from the verdict's own duration, since the run stopped watching after 45 s. Its *saved* counts each
receiver's first admission to end. The wide stage with sessions still had none between its steward and the other senders.

Up to the 90% mark, in percent. The first four columns share the cores: *other* is mostly the tunnel. *Queued* is the time in which some
thread waited for a core, and *disk* the time in which the disk had a request. *Link* is the share of 0.8 Gbps.

| Machines | Daemons | Other | Stolen | Idle | Queued | Disk | Link |
|---|---|---|---|---|---|---|---|
| Stream: receivers | 6 | 13 | 13 | 68 | 16 | 28 | 14 |
| Stream: senders | 10 | 9 | 13 | 68 | 15 | 6 | 9 |
| Stream: the two machines that were most often last | 9 to 10 | 8 to 11 | 51 to 56 | 27 to 29 | 39 to 41 | 62 to 65 | 14 to 18 |
| Wide: receivers | 9 | 17 | 17 | 57 | 22 | 42 | 10 |
| Wide: senders | 20 | 11 | 14 | 55 | 27 | 8 | 7 |
| Wide: the last five receivers | 11 | 7 to 17 | 45 to 63 | 18 to 27 | 36 to 44 | 65 to 82 | 10 to 15 |
| No sessions: receivers | 14 | 25 | 16 | 45 | 33 | 51 | 11 |
| No sessions: senders | 24 | 16 | 16 | 45 | 38 | 4 | 8 |

**Why the last were last: slower machines.** The five receivers that ended the wide stage had 45 to 63% of their time stolen, against
a mean of 17%. Their bytes were 0.7 to 2.4 times the mean. Four receivers on two such machines were last in 21 stages of the stream.

## Pushed further

| Stages an hour | Offered, of the 80 Gbps that receivers pace | Mean, ms | Median | Slowest 1% | Over the limit | Outcome |
|---|---|---|---|---|---|---|
| 60,000, for 30 s | 11 Gbps | 227 | 54 | 3,346 | 6.5 | All 471 complete |
| 150,000, for 15 s | 20 Gbps | 346 | 104 | 4,715 | 12 | All 613 complete |
| 400,000, for 15 s | 61 Gbps | Over 2,677 | 250 | Over 79,000 | Over 90 | 1,633 complete, 4 `host_lost`, 32 undecided after 80 s, and 14 unknown |

In the last run one machine of senders gave no record in time, and it led the 14. The failed and the undecided stages all waited for
senders: hosts that were silent for 60 s, or had not summed their sources. Most were the last to have joined, so probably that machine's,
but the record does not map them. 69 machines' checks of the bytes stopped at a failed stage that they had not saved. The others' timed out. So **that run's bytes were
not shown to be right.**

## What the figures say

1. **Between *opened* and *saved* goes half of a small stage, and four fifths or more of the others.** Meanwhile the links are a tenth used and the
   cores over half idle. So hosts wait for each other. It is not the round trip: with a steady 2 ms and these rates, the simulator runs 1,000 by 40
   in 1.2 times its ideal, 30 by 10 in 36 ms, and 3 by 2 in 11 ms. The suspect is late hosts. In the wide stage 5% of the grants lapsed and 10% were returned, and 6% of the bytes
   were counted as lost, though the links carried all but 0.02%. A receiver's window is about ten such flows, and a late sender holds its part of it.
2. **A sync takes 3.3 ms under load,** against 0.35 idle, and a small stage waits for two. The stream made 900 syncs for each stage, or one for each 100 kB.
3. **The tail is slow receivers,** and nothing moves work away from them. It is two fifths of a stage of over 100 senders.
4. **A first wide stage collapses.** Its steward took 5.8 s to reach all members. After 4.6 s all six keepers were asked
   to take over, and two of them admitted it again, seven times in all, each under a new ticket. Receivers saved 37.6 GB for 8.1. Hosts counted 1.66 million
   handshakes, which is the least for 810,000 pairs. Then one machine, with over half its time stolen, needed another minute for its last
   8,000 flows. Its kernel dropped a fifth of the datagrams that reached it, and its tunnel 240,000 that it sent.
5. **The control plane** is nearly half of a small stage, mostly in hops and the keepers' sync, and under 5% of one with over 100 senders.
   But a steward with no sessions took 2.2 s to reach 4,050 senders.

So on noisy machines the order of work is: credit that late hosts cannot hold up, spare receivers, and a first stage's sessions and
admission. On fast links the processors' cost comes first, which these slow links hide: [a stage's](cost-of-a-stage.md), and a byte's.

## The second run

The question: are a first wide stage's repeated admissions gone on real machines, and does setting late senders' credit apart
end the idle links? Both were only shown in simulation.

The same workloads ran on 66c16899, built without LTO. It has a steward's linear work, drafts that are left alone, larger bundles, and
[late senders' credit](late-senders.md) set apart. **These were other machines, and calmer:** 3 to 7% of their time was stolen, against 12 to 19%. So the
gains are not the code's alone. Every byte of all four runs was read back and was right. The limits are the first run's.

| Run | Mean before, ms | After | Over the limit | Median; slowest 1% | Saved: half, 90%, last |
|---|---|---|---|---|---|
| 60,000 an hour | 227 | 139 | 4.0 | 32; 2,262 | |
| Up to 8 senders | 70 | 39 | 7.4 | 27; 171 | 18, 19, 19 |
| 9 to 100 | 358 | 188 | 5.0 | 104; 1,079 | 62, 84, 96 |
| 101 to 1,000 | 3,635 | 2,474 | 3.2 | 1,206; 9,871 | 854, 916, 1,189 |
| 400,000 an hour | Over 2,677 | Over 846 | Over 29 | 78; 23,198 | |
| One of 4,050 by 200 | 10,353 | 9,246 | 5.9 | | 7,152, 7,181, 9,217 |
| The same, with no sessions | 104,600 | 11,671 | 5.0 | | 7,982, 8,531, 11,642 |

| Machines, in percent | Daemons | Other | Stolen | Idle | Queued | Disk | Link |
|---|---|---|---|---|---|---|---|
| 60,000 an hour: receivers | 7 | 14 | 4 | 76 | 15 | 21 | 14 |
| 400,000 an hour: receivers | 17 | 32 | 6 | 45 | 40 | 51 | 36 |
| 400,000 an hour: the busiest receiver's | 21 | 16 | 55 | 8 | 68 | 71 | 11 |
| Wide: receivers | 14 | 26 | 5 | 56 | 28 | 34 | 12 |

- **The collapse is gone.** The first wide stage was admitted once, and no byte was saved twice. Its receivers' daemons took 1.9 times the CPU of the next stage's, up to the 90% mark.
- **At 400,000 an hour nothing failed,** but 4 of 1,683 stages ended only after the 55 s that the run watched. One machine, with 55% of its time stolen, was the last in 72 stages. For the median stage of
  over 100 senders, 90% of the receivers had saved at 2.8 s, and the last at 17.7. **The tail is now five sixths of such a stage,** and only spare receivers can end it.
- **The wide stage hardly gained, so late senders were not its main cause.** Its steward needed 3.9 s to reach all senders, and at 4.1 s members asked all six keepers to take over. The links peaked at 180 of 800 Mbit/s, and
  were nearly idle from 5.7 s. Then 90% of the receivers ended between 7.0 and 7.2 s, so they all waited for one thing, which the steps do not name. The last, on a slow machine with 2.9 times the mean bytes, took 2 s more. 7% of the grants lapsed, and 28% were returned.
- **No case is within twice its limit.** In the way are the tail, a steward's sessions with thousands of senders, and the cause of the wide stage's low rate, which is still unknown.

## Mistakes

- The first two streams were void. Machines worked out their own start time, and some chose another.
- The check called an unreadable stage "wrong bytes", and the machines had been given back before anyone looked. The steps show that none of those 69 receivers had saved it. It now prints the stage's status.

## The question for a quarter of the tier

A wide stage counts a tenth of its bytes as lost on a network that loses none, and no run on one machine shows that.
How long do datagrams take between these machines while such a stage runs, and how fast does plain TCP move the same bytes between them? A quarter of the size is enough for that.

### What it showed

785fc937 ran 1,000 senders on 25 machines of three cores, and 50 receivers on 25 of two, without LTO. Machines lost 4 to 14% of their time to the hypervisor on average, and the worst 47%. Each figure is of one run. The bytes of the first four runs were compared, and were right.

| Run | Limit, ms | At `link.gbps = 0.4` | At 1.6 |
|---|---|---|---|
| 1,000 by 50 flows of 10 kB | 350 | 1,724, 1,390, 2,345 and 1,326 | 1,908 and 1,288 |
| The same, of 40 kB | 1,873 | 3,508 | 3,077 |
| 15,000 stages an hour | 37 | 186 | 94 |

- **The network loses nothing, but has a long tail.** All but one of 220,000 pings were answered. Their median, 90% and 99% were 3, 6 and 14 ms at rest, and 5, 28 and 70 during a wide stage.
- **The "lost" bytes are late ones.** 7 to 13% were counted as lost, and under 1% came twice. About 8% of the grants lapsed, since their timeout lay inside that tail.
- **Plain TCP moved 80 MB to each receiver's machine in 0.44 s,** with no disk. That is 1.45 Gbps, so the limit's 0.8 Gbps flatters Tagflow on these machines.
- **Cores matter too.** A sender's worker took 550 to 850 us and nine wake-ups for each flow of 10 kB, with a flat profile: 40 daemons on three cores always wake to cold caches. That alone is 0.4 to 0.55 s of a machine, above the stage's limit.

## The question for the whole tier, again

Do the changes to credit, shares, repeats and overload gain at 4,000 by 200, on one set of machines? Does a burst beside a slow machine still fail stages? And what does a takeover cost in the middle of a wide stage?

## The third run

The shipped builds of 785fc937 (*before*) and then afc1dcf3 (*after*) ran on the same 200 machines: 4,000 senders on 100 of three cores, and 200 receivers on 100 of two. The method and the limit are the first run's.
Each figure is of one run. Every byte of every complete stage was read back, and was right. The later fixes to relays, refusals and the dating of calls are not in it.

**The collapse and the slow start are gone. Calm stages are no quicker, and miss their aims.** Times are in ms, and a phase gives half of the hosts, 90% and the last.

| Run | Build | Mean | Over the limit | Median; slowest 1% | Shared | Saved |
|---|---|---|---|---|---|---|
| 4,000 by 200, the cluster's first stage. Limit 2,459 | Before | 10,819 | 4.4 | | 1,185, 2,708, 7,531 | 8,851, 8,896, 9,058 |
| | After | 9,439 | 3.8 | | 102, 159, **185** | 5,498, 5,815, 9,421 |
| Another. Limit 1,957 | Before | 7,002 | 3.6 | | 647, 1,107, 3,875 | 6,582, 6,612, 6,979 |
| | After | **8,657** | 4.4 | | 103, 178, **208** | 8,539, 8,629, 8,639 |
| 60,000 an hour: 528 stages. Limit 40 | Before | 163 | 4.1 | 28; 1,754 | | |
| | After | **202** | 5.1 | 28; 3,473 | | |
| Its 431 of up to 8 senders. Limit 5 | Before | 38 | 7.5 | 23; 247 | 5, 7, 7 | 17, 17, 17 |
| | After | 48 | 10.9 | 25; 379 | 5, 7, 7 | 18, 18, 18 |
| Its 82 of up to 100. Limit 43 | Before | 210 | 4.8 | 150; 1,015 | 14, 18, 27 | 100, 126, 136 |
| | After | 311 | 7.2 | 134; 2,417 | 8, 10, 17 | 89, 112, 121 |
| Its 15 of over 100. Limit 1,035 | Before | 3,511 | 3.4 | 1,572; 10,961 | 72, 131, 169 | 1,218, 1,393, 1,539 |
| | After | 4,005 | 3.9 | 2,807; 8,927 | 22, 32, 62 | 2,625, 2,767, 2,779 |

Up to the 90% mark, in percent:

| Machines | Build | Daemons | Other | Stolen | Idle | Queued | Disk | Link |
|---|---|---|---|---|---|---|---|---|
| First wide stage: receivers | Before | 12 | 27 | 5 | 56 | 31 | 34 | 9 |
| | After | 16 | 31 | 13 | 40 | 50 | 39 | 15 |
| Its last receivers' machine | After | 19 | 55 | 22 | 3 | 93 | 37 | 14 |
| Second wide stage: senders | Before | 23 | 21 | 6 | 51 | 37 | 7 | 13 |
| | After | 18 | 17 | 5 | 60 | 32 | 13 | 10 |
| Its busiest machine of senders | After | 32 | 42 | 19 | 7 | 88 | 18 | 11 |
| Stream: receivers | Before | 8 | 18 | 4 | 70 | 21 | 17 | 15 |
| | After | 8 | 18 | 4 | 71 | 20 | 15 | 15 |
| Stream: the busiest machine of senders | Before | 19 | 20 | 23 | 37 | 44 | 6 | 16 |
| | After | 19 | 11 | 51 | 20 | 61 | 22 | 15 |

### What stands in the way

1. **One machine with no core to spare ends each wide stage.** In the second, the median machine had sent its bytes by about 4 s, where it had needed over 5. One machine of senders went on at 9 MB/s until 8.6 s, and every receiver needs it.
   In the first, 90% had saved at 5.8 s, and one machine of receivers, 3% idle, took until 9.4. About half of those machines' cores went on the tunnel, which pays for each datagram.
2. **The new credit may cost such a machine more.** In the second wide stage 40% of the grants were returned, against 17% before, and in the stream 14% against 6%. The first wide stage also lost 4.7% of its bytes on the way, against 0.1%.
   So the next step is fewer datagrams to a host that is behind: no new grant to a sender that has just returned one. That is a guess, and untried.
3. **The stream's mean rose by a quarter, and one run cannot say why.** Its median is the same. The worst machine of senders lost 51% of its time, against 23%, and most stages of over 100 senders need it. But item 2 may be a cause too.
   At a quarter of the size, on one set of machines, the stream had gone from 170 ms to 109 and 126 with two forms of that credit, and to 129 with only the quicker shares.
4. **A small stage is hops.** Its median of 24 ms is about nine hops of 1 to 3 ms and two syncs, where the limit counts four hops of 0.7.

### A burst beside a slow machine

400,000 stages an hour came for 15 s: 1,678 stages and 158 GB. One machine's 40 senders were held to one of its three cores.

| | Before | After |
|---|---|---|
| Outcomes after 90 s | 1,654 complete, 2 `host_lost`, 22 undecided | **All complete,** and none refused |
| Mean; median; slowest 1%, ms | Over 3,185; 182; over 80,000 | 1,745; 266; 47,065 |
| That machine's control bytes, over the median machine's | 1.4 | 1.4 |
| All hosts' repeated messages; handshakes | 685,000; 244,000 | 187,000; 8,200 |
| The largest daemon | 162 MiB | 142 MiB |

### A takeover in the middle of a wide stage

With the later build, the steward of a stage of 4,000 by 200 was killed 2 s after the call, and started again 5 s later. The stage completed in 16.1 s with no error to its client, and all 8.0 GB were right.
The links were quiet at 5 s and busy again from 6, and carried 133 Gbit for a stage of 64. So it was sent twice, probably because its admission had not been chosen. That is not traced.
