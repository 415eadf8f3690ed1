# A file's small listed flows are opened as one source

**Kept: a sender gathers up to 512 listed flows of one file into a *sheaf*, and breaks it up for anything but a first opening of a quiet file.**

## The problem

Wide stages of small blocks were no faster than over pooled TCP, and nobody had profiled them at full size. So each daemon wrote a time stamp at each step of each stage.
These are means in ms from the call's arrival, for seed 1 of `blocks` on 32 virtual Zen 3 cores with no raised priority. The machine's memory was still cold, which slowed the bytes and hardly the rest.

| Stage | Ideal | Parsed | Last member has its share | Last flow queued | Last byte in | Synced | Decided | Answered |
|---|---|---|---|---|---|---|---|---|
| Under 100 flows, 2 MB | 0.5 | 0.3 | 5.3 | 9.1 | 21.3 | 25.1 | 27.4 | 32.5 |
| Over 1,500 flows, 100 MB | 34 | 8.2 | 17.2 | 37.6 | 127 | 136 | 138 | 143 |
| All 260, in a warm run | 21 | 2.4 | 10.1 | 22.5 | 46.2 | 49.1 | 52.0 | 57.3 |

Of 72 CPU-seconds, sending took 25, the store 18, receiving 17, the workers 11 and opening 1. From that I first concluded that work for each flow was minor. That was wrong.
Stages come up to 16 at once, the control plane is one thread, and beside the threads that move bytes it gets about a third of a core. A listed flow cost its sender 13 µs there and 6 more on
the threads that open and sync. No step had over a tenth of that.

## Options

| Option | Why not, or why |
|---|---|
| Join the flows in the manifest, as a shuffle's are | It would also shrink shares and the verdict's sums. But a reroute may name one listed flow, and a repair needs only that flow's bytes unchanged. Not built |
| Make each step cheaper | The profile is flat, with about 25 allocations and 20 searches for a flow. We estimated two fifths. Not built |
| Open sources in rank order | It only moves the wait to the wide stages, and sheaves leave too little to order. Not built |
| **One source for many flows, known only to their sender** | Chosen. No message, record or promise changes |

The rule is that of [bundles](bundles.md): a sheaf serves only the plain case. A file with a writer costs one more trip to the opening threads. A reroute of one flow's sender has its neighbours on offer read again, as after a restart.

A fault that is no doubt, such as a file that is gone or hangs, does not break a sheaf up, since each flow would then wait out the host timeout again. It is recorded for each flow instead.
With one record, a reroute of the first flow would have cleared the fault and left the others unsent. Reading found that, and no test.

## What it gains alone

One program with a switch, on 32 virtual Xeon cores that other work also used. Each figure is one run of seed 11, cut to 2.5 s.

| | Without | With |
|---|---|---|
| Mean stage, ms | 72 | 61 |
| A wide stage's last flow is queued, ms after its last share | 33 | 5.5 |
| CPU-seconds of the workers; of opening and syncing | 5.3; 0.51 | 4.6; 0.14 |
| 100,000 listed flows of 1 kB on four cores: senders' µs a flow; verdict, ms | 20.1; 1,122 | 8.3; 884 |

On 32 quiet Zen 3 cores, after the changes to [receiving](receiving.md), the same switch gave these. Pooled TCP took 47.1 ms, and 26.1 for the smallest quarter.

| | Without | With, twice |
|---|---|---|
| Mean stage, ms | 42.0 | 34.2, 34.1 |
| Smallest quarter | 20.1 | 12.7, 13.0 |
| CPU-s/GB | 2.93 | 2.83, 2.81 |

## What is left

- A stage of 2 MB still takes 13 ms: 2.4 until the last share, 3.5 until its last flow is queued, 6.3 until its last byte, 8.8 until the verdict, and 11.7 until that is recorded. No step stands out.
  A trace of the scheduler showed over half of all wake-ups landing on a busy core, and waiting 0.3 to 0.9 ms, though at least three cores were idle for 96% of the time.
- An independent coflow has no sheaves, because each of its sources is given a sum when its batch is saved. A sheaf could hold those sums.
- Parsing and cutting a manifest take 2 µs a flow, and 7 to 9 ms of a wide stage on busy cores.
- A sender still stores a note for each flow, and a receiver has five tables with an entry for each.

## On fresh seeds

71d06371, with default settings and no raised priority, on 32 virtual Zen 3 cores that lost under 1% of their time. Each figure is one run, with every byte checked. No older version ran in turn.

| Seeds 3601, 3602, 3603 | Tagflow, ms | Pooled TCP | Gain | p99 over TCP's | Ideal |
|---|---|---|---|---|---|
| `blocks` | 40.0, 45.2, 43.1 | (268), 81.4, 75.2 | 1.80 and 1.74 | 1.09 and 1.01 | 20.7, 28.0, 28.4 |
| `disk`, without `cubic` | 19.7, 22.9, 32.3 | 22.9, 23.7, 75.6 | 1.16, 1.03, 2.34 | 0.54, 1.04, 0.69 | |

TCP's first run of `blocks` took 3.8 CPU-s/GB against its usual 2.7, probably on memory that was still cold, so it gives no gain. The short tuning seed had given only 1.46.
`disk` misses its floor of 1.4. In a trace of it, 5 ms of 21 went from the last byte to its sync, and 2.3 on the verdict's record. The four daemons share one device, and cannot make way for each other there.

On five of those cores, flows of 16 kB moved at 100,000 and 93,000 a second, and were read at 7.9 and 8.7 Gbps. A million of 1 kB took 4.3 s until read, and 90,000 at 10 Gbps 0.31 s until the verdict.
`read --into` of 1,000 flows took 154 ms, and 485 when it ran again after the other rows. Its code had not changed, and the spread was not traced.
