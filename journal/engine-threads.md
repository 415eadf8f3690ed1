# The engine's threads, and its bottlenecks in the order met

These are the threads of 0.1.0. [fast-links.md](fast-links.md) has today's.

One daemon has to serve two very different cases: 25 Gbps on a machine of its own, and 2 to 100 Mbps
with up to a thousand others on the same machine. In both, a slow disk must not delay credit or
verdicts.

The figures are real, from 2 GB sent between two engines on loopback in a shared 8-core VM, and they
are noisy: the same run moved by a factor of two within ten minutes, as the VM's neighbours came and
went. Each comparison was run in turn within a minute or two. CPU is both ends together. Current
figures are in [earlier-figures.md](earlier-figures.md#the-data-path).

## The first design (`fdefeb9`)

One thread owned the protocol. A receive thread decrypted and passed batches to it. Lanes read,
sealed and sent every burst, and sent a flow's bursts in strict turn. The guess behind it was that
copying and AES-GCM would be the cost, and had to be spread over cores.

That was wrong. AES-GCM was a tenth of the profile. The largest items were `finish_task_switch` and
the unlock inside a wake-up: in a VM, waking a thread on another core is dear. Together
they were a quarter of it.

## 1. A wake-up for every small burst

The rack workload on 48 daemons used 470 CPU-seconds to move 12 GB, a third of it in wake-ups. The
hop to a lane existed only in case a read blocked.

The engine now sends up to 64 KiB a turn by itself when that cannot block: the path is resolved with
`RESOLVE_CACHED`, the read uses `RWF_NOWAIT`, and the file system is a known local one. Anything else
goes to a lane. Lanes went from 15% of that workload's CPU to 0.01%.

Two traps: tmpfs refuses `RWF_NOWAIT`, so it is recognised by type; and a file's first read may write
its access time through the journal, so the thread that opens sources makes that read. A
third is only narrowed: `RWF_NOWAIT` does not wait for the bytes, but it does start readahead, and
that can block on a saturated disk. So after a file's first miss the engine leaves it to the lanes.

## 2. The receive thread

| tmpfs; the last two runs of three, in each of three rounds | Gbps | CPU-s/GB without the store |
|---|---|---|
| Receive thread | 15.3, 13.2, 15.8, 11.6, 14.4, 16.5 | 0.93 to 1.67 |
| The engine receives | 24.3, 24.5, 13.3, 13.3, 24.5, 24.6 | 0.67 to 1.23 |

Both rows still had the strict turns of the next section, and the slow pair of runs was one in which
the store's cost tripled. The thread added a wake-up to each batch and moved every byte between two cores' caches. It was removed in
`6eba01c`. The price is that one core bounds a host's
receiving, at about 0.3 to 0.35 CPU-s/GB on this machine when it is quiet: see section 7.

## 3. Sending in strict turn

With two lanes the sender's CPU doubled, and a tenth of the profile was spinning. The wrong guess
here was that the receiver's sleeps were to blame. Three ways to sleep less changed nothing:

| To disk, three runs | Gbps | CPU-s/GB |
|---|---|---|
| Strict turn | 12.2, 12.8, 11.9 | 1.97, 1.79, 1.89 |
| and the receiver spins 100 us after data | 11.4, 11.4, 14.3 | 1.93, 2.05, 1.74 |
| and the receiver naps 60 us on a timer | 12.3, 12.0, 11.7 | 1.89, 1.90, 1.93 |
| and the sender naps 100 us on a timer | 11.7, 12.2, 10.4 | 1.91, 1.86, 2.06 |
| One lane | 13.1, 13.0, 13.0 | 1.12, 1.27, 1.17 |
| No turns | 16.6, 13.2, 15.2 | 1.26, 1.31, 1.12 |

The send is the costliest step, and turns made it serial and added a hand-over to each one. The
receiver forgives a millisecond of reordering, and the only step that takes that long is a read from
disk. So a burst now waits only until its flow's previous burst has been *read* (`b76355b`). A further
lane is woken for every four waiting bursts, since one busy lane is cheaper than two that doze.

## 4. A stock socket buffer

With 212,992 bytes the window held one grant of 125 KB, so the link idled for every round trip: 3.2
to 5.0 Gbps. Grants now shrink so that three fit.

## 5. Opening one file 40,000 times

A stage of 40,000 extents of one file spent 8 us on each, 0.3 s in all, before it could be admitted.
Sources that are asked for together now share what was learned of a file. A longer-lived cache would
be wrong: a client may rewrite a file between two coflows.

No descriptor is kept for a source. Each lane holds the one file that it is reading, so a million
live sources need no cache and no limit.

## 6. Busy cores

Spark showed this one: beside executors that keep every core busy, a sort's shuffle took 4.5 s
against 2.5 s over TCP, which runs in the kernel. Credit covers under a millisecond, and the engine
waited longer than that for a core. The share of the link in use, with four daemons sending all to
all on 8 cores, under a kernel rate limit:

| Link | Idle | 12 spinning programs | and nice -10 | and a 100 us slice | and real-time priority |
|---|---|---|---|---|---|
| 0.2 Gbps | 0.97 | 0.78 | 0.80 | 0.95 | 0.96 |
| 1 Gbps | 0.92 | 0.33 | 0.35 | 0.42 | 0.88 |
| 10 Gbps | 0.70 | 0.13 | 0.15 | 0.18 | 0.70 |

A larger window would hide the wait, and would also lengthen every queue that a small stage stands
in. So the engine, lanes and disk threads ask for the lowest real-time priority, and take the short
slice if that is refused. The engine's mailbox became a locked queue for this: the standard channel
spins on a sender that was preempted, and the engine may now be what preempted it.

## 7. One core for all receiving

Both directions at once, and 32 senders into one, then stopped near 20 Gbps with the engine's core
full: 31% receiving, 25% decrypting, 12% copying into the log, and 9 to 23% sending grants. Bringing
back the receive thread would not have helped, because by itself it had used as much of a core as the
engine does for everything.

So a second thread reads the *same* socket, and only while the engine has gone 640 KiB without
finding it empty. Neither thread is asleep then, so no batch costs a wake-up, and a link that one core
can serve never pays for it.

| 32-core VM, tmpfs, links set to 50 Gbps; three runs | Engine alone, Gbps | With relief, Gbps |
|---|---|---|
| One way | 27.8, 18.4, 24.1 | 29.3, 31.0, 36.6 |
| Both ways, each | 18.2, 19.4, 18.7 | 22.4, 25.8, 30.1 |
| 32 senders | 19.5, 22.2, 27.1 | 27.0, 33.9, 35.7 |

The right column also sends grants after every third batch while more are waiting, where the left
sends them after each. Alone, that change was within the noise. CPU for each byte rose by up to a tenth.

## What is left

From a file to a synced disk the two ends together still use about 1.2 CPU-seconds for each GB on
this VM, against a target of 1.0. The profile is flat: wake-ups 19%, AES-GCM 15%, the kernel's three
copies 11%, the log's checksum 4% and its copy 4%, and a long tail in the kernel's UDP path. Two
savings were considered and not built. Decrypting straight into the log's buffers saves that 4%, but
the protocol only says afterwards whether the bytes are new. Mapping sources saves 5%, but a client
that truncates its file would then crash the daemon.
