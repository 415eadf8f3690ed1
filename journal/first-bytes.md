# The first bytes of a small stage

**Kept: a coflow that brings a receiver at most a quantum does not wait for the pace of grants. Not built: bytes with no grant.**

## The problem

Beside a giant, a stage of 100 kB spent 607 µs between its offer and its last burst, and 66 alone. A probe that sent small flows with no grant took it from 2.79 to 2.22 ms, and from 1.86 to 1.79 on idle links.
So seven eighths of that gain was no round trip. A giant's grants may book the link a quantum, a lead and 500 µs ahead, and the small stage waited for all of that, though it ranked first.

## Options

| Option | Outcome |
|---|---|
| Send with no grant | It also saves the 70 µs. But the senders of many small coflows could flood one receiver, and a tenant that splits its work would pass its weight, since no receiver could hold them back. Not built |
| Pace such *slight* coflows only against each other | Built first. A crowd of 100 beside a giant stood 1.4 ms deep in the switch's queue, which usually holds 1.3 |
| Let them wait for a bucket that fills at an eighth of the link | That set a timer for each tiny grant, and an existing test caught it |
| **Skip the pace if that bucket has room just now** | Kept. The same crowd's queue was 0.6 ms under the option before, and a test bounds it to a quantum more than the pace allows |

Every invariant stands: the grant needs its share, its room, the window and its rack's link, and it books the link so that others make up the time.

## What it gains

One program with a switch, on 32 virtual EPYC cores, with links of 5 Gbps. Each figure is the median of 200 stages of 100 kB, in ms.

| | Alone, in memory | Beside a giant | Alone, on a disk | Beside a giant |
|---|---|---|---|---|
| 495d06da | 3.14 | 3.65 | 4.46 | 5.47 |
| Without | 3.14 | 3.60 | 4.47 | 5.42 |
| With | 3.08 | 3.30 | 4.53 | 5.11 |

So a giant costs it 7% and 13%, from 15% and 21%, where the aim is 20%. That machine was slow to wake its cores, which flatters all four ratios. On four busy cores, with links of 2 Gbps, the same step took 3.11 ms to 2.84.

Simulated `volleys` kept its mean, also behind racks' links and with queues of 256 KiB. Those shallow queues dropped 11% more packets, in one run that also had the [longer bundles](cost-of-a-flow.md).

## If the round trip is wanted too

It needs no buffer. The receiver can take an offer's flag as a grant, and name the data by the sender's handle. Data that comes before its offer or its share is dropped, and the receiver notes its handle, so that the offer gets an ordinary grant.
What is missing is a way for a busy receiver to stop senders that it has yet to hear from.
