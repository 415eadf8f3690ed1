# What a byte costs, and which passes can go

**Kept: [one pass of the cipher](sealing.md#a-specified-cipher-in-one-pass) at each end, straight to the plaintext's place. Not kept: summing bursts as they are sent, and longer grants.
The targets of 0.75 of 0.6.0's CPU were probably missed, at about 0.8.** No run had 0.6.0 beside this code at full size, so that is against an earlier run of the same workload, whose build had no LTO.

*Full size* is 32 quiet virtual Zen 3 cores, Linux 6.18, thin LTO, seed 1, with `hundred` cut to 2 s and `busy-plain` to 2.5. Bytes were not read back there. That build had the new cipher, and none of 0.7.0's later changes.
*Scaled* is four Zen 4 cores of a crowded machine, Linux 7.3, with no LTO and every byte checked. Equal runs differ by a tenth in the mean, and at full size by 0.05 to 0.25 CPU-s/GB.

## Where the CPU goes

CPU-s/GB by sampling, one run each. Scaled `hundred` has links of 12.5 Gbps. The roofline is one of those Zen 4 cores doing that pass alone, beside the same other load.

| Step | Scaled `hundred`, before | After | Full `hundred` | Full `busy-plain` | Roofline |
|---|---|---|---|---|---|
| Reading the source | 0.14 | 0.15 | 0.14 | 0.12 | 0.09 to 0.19 |
| Sealing | 0.07 | 0.04 | 0.08 | 0.08 | 0.03 |
| Giving it to the kernel | 0.33 | 0.30 | 0.35 | 0.26 | |
| Taking it from the kernel | 0.18 | 0.17 | 0.20 | 0.19 | |
| Opening | 0.06 | 0.05 | 0.08 | 0.08 | 0.03 |
| Copies in the daemon | 0.07 | 0.03 | 0.03 | 0.03 | 0 |
| Digest | 0.09 | 0.08 | 0.06 | 0.06 | 0.07 |
| CRC | 0.03 | 0.03 | 0.08 | 0.08 | 0.02 |
| Writing to tmpfs | 0.63 | 0.64 | 0.98, with the next two | 0.56 | 0.55 |
| The virtual network | 0.26 | 0.26 | | 0.34 | |
| Sleeping and waking | 0.13 | 0.13 | | 0.10 | |
| Latches and the allocator | 0.17 | 0.10 | 0.11 | 0.11 | |
| Other code and calls | 0.56 | 0.45 | 0.29 | 0.35 | |
| **All** | **2.72** | **2.43** | **2.37** | **2.34** | |

The second column was built with more inlining, so only its cipher and copies show the change: 0.08 CPU-s/GB. For a caller that waits, a byte is now passed over 8 times, where 0.6.0 took 13.

**Two thirds is the kernel's.** We had expected a few costly functions among the "other code". There are none: no function of ours has over 0.007, and all of them together with the allocator have about 0.25.
That goes with the number of bursts and batches, and not with the bytes. It is twice as high in scaled runs, whose quanta are smaller, so those mislead.

| Full size: mean ms (smallest quarter), CPU-s/GB | `hundred` | `busy-plain` |
|---|---|---|
| The fluid ideal | 6.5 | 25.7 |
| Pooled TCP | 18.6 (3.5), 1.60; 17.4 (4.7), 1.55 | 66.6 (12.3), 1.62 |
| The lean reference, with a call's round trips | 14.7 (5.0), 1.94; 13.6 (4.2), 1.79 | 58.2 (11.2), 1.82 |
| 0.6.0, on an earlier machine of that kind | 28.3 (15.2), 2.80 | 91.9 (24.0), 3.10 |
| **Now** | 21.1 (8.1), 2.47; 17.2 (6.4), 2.22 | 69.4 (16.9), 2.55 |

The whole first round of `hundred` was slower than the second, in every variant of Tagflow.

## Summing bursts as they are sent

A call that does not wait for its verdict has its sources read a second time. In `cd704c2d`, bursts added their bytes to a sum that was due, and the second read went from the source's end to meet them. `29ee8371` removes that.

| Scaled, with callers that do not wait | Reads of each byte, before | After | The call's answer, ms, before | After |
|---|---|---|---|---|
| `hundred` at 12.5 Gbps, with the second read going forwards | 1.96, 1.97, 1.95 | 1.95, 1.96, 1.96 | 15.2, 14.2, 14.0 | 15.3, 12.6, 12.2 |
| The same, from the end | | 1.94 | | 16.4 |
| Giants, each alone | 1.92, 1.93 | 1.88, 1.87 | 55.5, 54.6 | 56.8, 63.0 |

We had counted on a third of a read for a lone giant. But one thread sums 4 GB/s, a flow has only its share of the link, and every coflow but the best has none. So nearly all bytes are summed before they leave.
The gain is under 0.01 CPU-s/GB, for 214 more lines. Only a later answer could save that read, and `wait_ms`, `final` and `allow_unbound` already let a caller choose one.

## Busy cores

The plan was longer grants for the best coflow alone. Longer grants for all are its upper bound, so we tried those first. These are single runs of full `busy-plain`.

| Change | Mean, ms | Smallest quarter | p99 | CPU-s/GB | Asleep at latches, thread-seconds |
|---|---|---|---|---|---|
| None | 69.4 | 16.9 | 746 | 2.55 | 10.7 |
| Three times the quantum and the window | 66.8 | 21.3 | 769 | 2.60 | 11.4 |
| Three times the window, 8 more quanta in a sender's hand, 4 ms made up, and 8 ms more for overtaken bytes | 70.1 | 22.5 | 873 | 2.56 | 11.2 |
| Three more quanta of first demand, and 3 ms made up | 70.8 | 20.4 | 982 | 2.64 | 10.9 |
| Twice the senders, with twice as many awake | 72.1 | 24.6 | 865 | 2.71 | 14.9 |
| Slices of 3 ms for bulk; and of 0.2 ms for the rest | 64.0; 72.2 | 15.7; 22.0 | 813; 826 | 2.53; 2.59 | 9.2; 10.7 |
| Slices of 0.4 ms for all | 62.3 | 18.6 | 822 | 2.52 | 10.6 |
| **Bursts of 500 kB for 250,** in quanta of 1 MB for 750 kB | **59.1** | 16.3 | **608** | 2.44 | 8.1 |
| **Those bursts, each a quantum, with receivers' batches and senders' loads twice as long** | 67.0 | 16.4 | 894 | **2.31** | **4.6** |

More credit gains nothing, even for the giants, so we did not build it for the best coflow. The link is not what late senders lose. The daemons ran for 34 s and waited for cores for 77, and more work in hand only adds to that queue.
Longer bursts are the one change that cut the CPU. They were not kept, since they once [slowed stages in racks](receiving.md#what-failed), and one run does not settle that trade.

In full `hundred`, twice each, no switch moved the mean beyond the noise: loads of one or four sends, batches of 256 or 900 kB, two buffers to a call, a window of 5 quanta, longer slices, or half as many senders awake. A window of 3 saved 0.2 CPU-s/GB, and doubled the p99.

## What stands in the way

1. **The kernel's four copies, tmpfs's pages and the test bed** take 1.5 CPU-s/GB, which is nearly all that pooled TCP takes. The cipher and the two checks add 0.3.
2. **Bursts of 250 kB at 25 Gbps.** Try 500 kB for coflows that are not short and stay in their rack, with longer batches while cores are busy. That may give the missing tenth.
3. **The store's ledger.** Its hold while a frame is indexed caused 61% of the sleep at latches in `hundred`, and 35% in `busy-plain`. A receiver's turn at the transport caused 15% there. A writer could leave its frame to the holder.
4. **The CRC on Zen 3,** at four times its cost on Zen 4. `crc-fast` has no code for 256-bit carry-less multiplies. Such code might save 0.04.
