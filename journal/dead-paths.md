# Paths that drop some datagrams and pass others

**Kept: data that asks to be acknowledged, in one search for size and batching.** `00ec6bd`, mended in `0018caa`. The search with padding is in
0.2.0, as `seal/path.rs`.

## The problem

The old search lived beside the keys, where no simulation ran it. It knew only sizes, so a driver that dropped batches stalled a flow for ever. It never tried a larger size again, and
one refused send ended batching for all peers. Each of those cost up to seven times the CPU until a restart.

| Option | Fault |
|---|---|
| Ask what size has arrived, then send padding | Padding needs a budget, and cannot test a batch |
| The sender counts repeats, with no answer | It cannot tell that a better shape works again |
| After six unheard repeats, fall to the safest shape and climb | Built first. On a gray link data was 100 ms late, not lost. The sender's own queue then dropped 77,000 packets, where 0.2.0's dropped none, which we put down to a fall to single small datagrams |
| **After six, try each shape in turn, and take the first that is heard** | |

A slow path delivers the trials in order, so the present shape is heard first. No timer has to be right.

A trial of a better shape is a real burst, and costs a repeat if it fails. At first those repeats counted as strikes against the present shape, which then sank one step with each round of trials.

A path whose MTU shrinks in mid-flow recovers in 0.14 s, where it took 0.2.

## A late answer

A peer that missed one timeout had all of its parked flows taken out of the queue, and put back when it answered. With a million flows and a receiver that paused twice a second, that was most of the sender's work.
Now one flow of each coflow wakes, and each that is served calls up the next. So a flow is moved at most once for each time that it is served.

The test for plain loss found another fault. Pings backed off from the sender's timeout, which on a host that only receives is lengthened by every late answer and shortened by nothing. It reached a second. Pings now take the shorter of the two timeouts.

## Dead stripes

A dead path among the 16 stripes lost a sixteenth of the bursts for as long as it lasted, and each loss cut the limit.

| Option | Fault |
|---|---|
| Each stripe asks to be acknowledged on a lossy path | Up to 16 more messages for each peer in 0.1 s, which a link of 100 Mbit/s has no room for |
| The stripe is a function of the offset, so a repeat names it | Ends the even rotation on paths that lose nothing |
| **The sender remembers one burst of each stripe, and sees whether it is granted again** | 512 bytes for each path that has lost something |

One lost burst is not enough to shun a stripe: a full queue drops those of all stripes at once, and the few that are left would share one receiving thread.
In the in-memory test, with one or eight stripes dead, a flow of one second ends within 1.15 s and sends under 4% again. It was not run on a real network.

[one-controller.md](one-controller.md) has how the estimates and the two failure detectors were merged.

## What the constants trade, in 0.5.0

| Constant | Value | With more | With less |
|---|---|---|---|
| `STRIKES` | 6 | A small MTU is found later | Plain loss starts searches |
