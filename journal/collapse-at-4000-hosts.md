# The collapse at 4,000 real hosts

The simulator had run the fleet workload without trouble, and 500 real hosts on four machines had too. The first
real run at 4,000 hosts never finished. Links were scaled to 5 Mbit/s, with 125 hosts on each of 32 machines of
8 cores.

## What it looked like

Before the burst of arrivals the machines were half busy, and each wrote about 40 MB/s. Eighty seconds after it
they were 75 to 97% busy and writing a quarter of that. Later still, one host's counters over 2 s:

| Counter | Value |
|---|---|
| Flow bytes sent and received | 0 |
| Bytes sent | 976 kB, 78% of the link, all of it control |
| Bytes received | 3 kB |
| Control retransmissions | 3,483 |
| Silent peers | 1,573 |

The relays' sockets were full, and the profile showed `Silence::poll_ping` and `Peers::greet`.

## Cause

Every retry backed off, but for each peer by itself: pings to 250 ms, control messages to about 1 s. That is
harmless for ten dead peers. Once the machines fell behind during the burst, thousands of peers timed out
together, and the retries to all of them were more than the network could carry. Their loss kept every peer
suspect, so the overload outlived its trigger. The simulator cannot run short of CPU, and at 25 Gbps the same
retries are a negligible share of a link, which is why no simulated run had shown it.

The first guess was handshakes, since each host meets about 3,400 peers. The counters ruled that out: one
handshake in those 2 s.

## Changes

| Change | Commit |
|---|---|
| All of a host's pings together take at most 5% of its link | 2d8ea83 |
| A repeated control datagram is paced at ten times its size | 2d8ea83 |
| A waiting coflow's senders probe only receivers that the transport suspects, not all of them | 2d8ea83 |
| The relay asks for a higher priority than the hosts | 2d8ea83 |
| On slow links, pings to one peer back off further | 4ff7aba |

With 2d8ea83, on 47 machines, the cluster as a whole came through the burst, but one machine's hosts went silent
for over 60 s and the run failed. That machine had lost much of its CPU time to its neighbours. Capping each
sender does nothing for a host that everyone is pinging: 4,000 peers at four pings a second exceed its link, and
its machine's relay. That explanation fits the 100 million datagrams that its sockets dropped, but was not
isolated; 4ff7aba follows from it.

A flat cap in pings a second, whatever the link, was considered and not built. It would protect a crowded test
machine better, but a real host back from a partition would need 15 s to reach 4,000 peers.

The changes were made together, and the first run that passed (7.71 s, without 4ff7aba) had 61 machines, so no
figure separates their effects from that of the added CPU. With 4ff7aba, 2,000 hosts passed at 87 a machine, and
4,000 passed with 40 killed during the burst.

## Those caps were not enough

They are shares of a link, and know nothing of CPU. Two more collapses showed it.

- 1,000 daemons on a 32-core machine at a load of 70 spent most of their traffic on retries, and had moved about half of a
  200 s workload after 340 s.
- Twenty seeds of `replay rack.jsonl --scale-link 0.25 --chaos SEED` ran beside other tests, at a load of 120 to 170. Seeds 4, 8,
  12 and 16, whose host timeout is 4 s, did not end. Each host had about 40 of its 47 peers silent, and spent 27% of its link on
  control traffic. The storm went on once half the machine was idle.

Silence has two causes, death and delay, and every reaction was made for the first: repeat, take a detour, take over, ping, fetch again.
Under delay each of them adds work, and so more delay.

## Options

`tests/control/storms.rs` has the failure in memory. 24 hosts with a 4 s timeout send through one relay, which carries 10,000
datagrams a second, and only 250 for a minute. Calm, they offer about 3,100. Each row changes one thing in the final code.

| Option | Offered while starved | Offered 10 to 20 s after | Coflows failed, of 96 |
|---|---|---|---|
| **All that was kept** | 548 | 2,606 | 0 |
| No strain: budgets alone | 6,567 | 18,270 | 34 |
| Strain counts a wait as 1 s at most, not 8 s | 1,034 | 2,805 | 0 |
| Late repeats are neither short nor rationed | 620 | 2,864 | 0 |
| A stalled coflow fetches again at every check, not every 30 s | 527 | 2,751 | 0 |

Strain (77607fd) is what ends the storm: a host's tick grows with the delay of the answers that do come. Dead peers give no
answers, so they slow nothing, which a backoff by the count of silent peers could not promise. The budgets and the slower fetch matter
little at 24 hosts. They stay because their cost otherwise grows with the peers and the backlog, and no run at scale has separated
them from strain. The same commit spaces the transport's pings by 2 ms for each silent peer. That is the flat cap rejected above, made
harmless: an answer brings two other pings forward, so a host back from a partition still finds its peers at once.

Two changes followed.

**Timers that outlast strain** (c72f6ac). After all hosts restarted on a busy machine, calls waited 25 s behind timers set while the tick
was long. The roles' timers now follow the tick only to 1 s. In memory the gain is small: over 40 kinds of starving, 96 calls made 3 s
afterwards took 1.7 s in all on average, against 2.1 s, and the worst case was 7.4 s against 7.0 s. It stays as a bound.

**Flows wait under strain too** (6f1340d). The transport's timeout stopped at 1 s, so once answers took longer every grant lapsed.

| | Without | With |
|---|---|---|
| In memory, round trips of 1.6 s: grants that lapsed, for 3,456 flows | 3,468 | 11 |
| 500 real hosts, 0.48 of a core for each 83: grants that lapsed a second, for each host | 15.6 | 3.9 |
| Goodput a host over the starved minute, and in its last 20 s | 51 and 31 kB/s | 54 and 48 kB/s |
| Goodput in the two steps of 5 s after | 150 and 414 kB/s | 301 and 524 kB/s |
| Mean stage time | 16.5 s | 15.0 s |

Those two real runs were on different machines. On the four seeds below the change made no clear difference. The price is that a
dead sender holds its credit for some seconds while its receiver is under strain. The first test written for this change failed
with and without it: it starved the relay for good, and then took `unavailable` for an error.

## Before and after

"Before" is f46b6af. Other changes lie between it and strain's runs, and they halved the control bytes of a calm cluster.

### The four seeds

Each ran on its own machine of 2 cores, where eight spinning processes left the daemons and the fabric 0.9 of a core for 250 s.
The rates are for each host, from 70 to 100 s. "After" is 67c700a.

| | Goodput | Control traffic | Silent peers | Outcome |
|---|---|---|---|---|
| Before | 21 to 37 kB/s | 362 to 480 kB/s | 42 to 45 | The storm lasted as long as the load, and up to a minute more. Seed 8 ended with 81 of 374 stages complete, and reads that timed out. The others had not ended 100 s after the load |
| After | 374 to 1,006 kB/s | 23 to 38 kB/s | 0 to 0.6 | All bytes had moved by 105 to 170 s, under load. 303 to 345 stages complete, every promise kept |

With 6f1340d's change all four passed too. These runs end only once the load does, because `replay` reads bytes back at the lowest priority.

### 1,000 hosts

The run in [overload.md](../docs/performance/overload.md), at b01306c, and the same before.

![Goodput returns with strain, and does not without](collapse.svg)

| For each host | Before | After |
|---|---|---|
| Silent peers while starved | 118 | 0.2 |
| Goodput, 15 to 50 s after | 20 kB/s | 513 kB/s |
| Control traffic then | 198 kB/s | 14 kB/s |
| Silent peers then | 639 | 0 |
| At the end | Stopped 155 s after, with 15 of 43.7 GB saved and no sign of recovery | All stages complete 135 s after |

This is the first collapse again, on demand: with all its CPU back, the old code spends it on retries.

A wrong guess about the tool: 50 spinners left the daemons exactly half a core, as 4 would have. Linux shares a core between sessions
first. Each spinner now has its own, and `starve.py` prints the CPU that the daemons really got.

## What the checker says of starved runs

At 123f1d4, on other machines, the four seeds at 0.9 of a core all ended, but the checker rejected seed 16. At 0.6 of a core, with seeds
4 to 32 in steps of 4, each twice, it rejected 14 runs of 16. No byte was wrong. The complaints were of two kinds: a client waited
150 s for an answer, or a stage "failed, wrongly, with HostLost", long after that host's outage.

The second would be serious, so the last eight runs logged every blame as a daemon made it. None came after the last injected fault. The
clients had heard those verdicts 30 to 150 s late: under `--chaos` they give a call 3 s and then ask another host, and a starved status call,
which polls the members, often takes longer. The same load without faults blamed no one in four runs. The clients' limit and the checker were
left as they are, so `--chaos` needs a machine that is not starved.

## What is still true

- Strain needs late answers from a quarter of a host's peers. One machine that all but stops for the whole host timeout is taken for dead.
- Strain stops growing at a tick of 16 s, and nothing refuses new coflows for lack of CPU.
- No cluster of 4,000 hosts has been starved, and the 125 hosts a machine of the first collapse have not been tried again.
