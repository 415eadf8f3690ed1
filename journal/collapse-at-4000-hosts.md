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

The [method below](#method) on twelve machines, with 1,500 stages, at b01306c and before.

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

### Other degrees of starving, under 0.2.0

500 hosts on six machines, with `--seed 3 --hosts 500 --stages 750` and `--at 70`. Unstarved, a machine uses about 1.7 cores
just before.

| Machines starved | Cores left to each | Goodput a host meanwhile | 5 to 10 s after | Stages complete |
|---|---|---|---|---|
| All | 0.48 | 54 kB/s | 524 kB/s | 750 of 750 |
| All | 0.09 | 2 kB/s | 464 kB/s | 750 of 750 |
| One | 0.02 | 155 kB/s | 290 kB/s | 667 of 750 |

Every byte of every complete stage was right. In the last run, the starved machine's 83 hosts all but stopped, while their
peers were under no strain. A host that is silent for `host_timeout_ms`, which is also a minute, cannot be told from a dead
one, so 83 stages failed with `host_lost`. Each named one of those hosts. `replay` knows of no fault in such a run, and
reports these failures as broken promises.

## What the checker says of starved runs

At 123f1d4, on other machines, the four seeds at 0.9 of a core all ended, but the checker rejected seed 16. At 0.6 of a core, with seeds
4 to 32 in steps of 4, each twice, it rejected 14 runs of 16. No byte was wrong. The complaints were of two kinds: a client waited
150 s for an answer, or a stage "failed, wrongly, with HostLost", long after that host's outage.

The second would be serious, so the last eight runs logged every blame as a daemon made it. None came after the last injected fault. The
clients had heard those verdicts 30 to 150 s late. The first explanation blamed the test alone: its clients give a call 3 s and then
ask another host. That was only part of it. The daemon had a bug, the fabric adds delays of its own, and **plain `--chaos` still fails on a
starved machine**.

In all these runs, seeds up to 16 replay rack, and the others the generated workload [below](#a-short-host-timeout).

### A real client would have failed too

The shipped clients wait for the daemon's answer, which takes at most the call timeout of 20 s. So the test's clients were made to wait 25 s.
Seed 20 then passed, but seed 4 did not: with every host up, half or more of its polls ended in `unavailable`, "too few of the coflow's keepers
answered". By their code, the Rust client's `wait` ends on that by default, Python's after 30 s of it, and the command's after 60 s.
Under seed 20, Rust's `wait` ran beside the test's clients for 45 stages. Nine in ten verdicts reached it within 18 s of being chosen, against 52 s for them.

A status waited for its members as long as the link's timeout, which has no cap and reached 79 s. Each new status also polled
the members that had yet to answer the last. And when `wait_ms` ran out, the daemon dropped the wait, whose answer might be nearly there.

Seed 4 at 0.6 of a core, from 10 s after the last fault to the end of the starving. Each figure is one run, and machines differ.

| Daemon | Polls that ended in `unavailable` | Median time of the others | Stages left with no answer |
|---|---|---|---|
| Before, twice | 67% and 49% | 16.5 and 10.0 s | 125 and 68 |
| No second poll of a member that owes an answer | 20% | 7.0 s | 26 |
| The wait for members capped | 32% | 9.1 s | 31 |
| **Both, and the wait kept open (adbb33a)** | 3% | 7.6 s | 2 |

Later runs of that seed with the fix left 15 and 5 stages with no answer. The last change was not measured alone.

### Where the test misjudges a starved run

- **It dates a verdict by when it is heard.** A steward may propose a failure just before a power cut, and a later term finds it. Even patient
  clients heard such verdicts, proposed by 19 s, at 111 to 274 s. The checker allows 6 s of calm.
- **It gives a call 3 s.** Of 2,304 polls after the last fault of one run, 82 were answered in time. A submission that is dropped starts again at the next host.
- **Its faults overrun.** Each kill waits for a starved process to die, so a power cut takes up to 10 s, and a plan of at most 48 s took up to 215 s.
  A client's 150 s can run out before the hosts are back.

`--starved` (1610fb3) changes those three things, and [a table below](#with-faults-as-well) says how. It was meant as a
replacement. On a second look it was **not as strict**, so it is an extra test, and plain `--chaos` is unchanged:

- A fair verdict need no longer be heard soon.
- Clients no longer repeat every 3 s, which is the load that fed the first storms.
- It trusts the daemons' logs. A fair proposal that was never chosen would excuse a later unfair one whose line was lost in a crash.

Dating a verdict from outside, as somewhere between the last undecided answer and the first decided one, needs no log. It was not built,
because on a starved machine that span would excuse nearly any blame.

Two daemons were broken on purpose, and each ran seeds 4 and 20 at 0.6 of a core. One blamed live host 0 for an eighth of the coflows, from 15 s after
each restart. `--starved` rejected 25 and 17 verdicts, among them every one that was made after the last fault. The other never answered a status for one
coflow in 32, and both of its runs failed with "no answer".

### The same seeds again

No run had a wrong byte.

| Test | Cores | Passed | Failed |
|---|---|---|---|
| Plain | 0.9 | 8 | 4, 12, 16 |
| Plain | 0.6 | None | All eight |
| `--starved` | 0.9 | 4, 8, 16 | 12 |
| `--starved` | 0.6 | 8, 12 | 4, 16, 20, 24, 28, 32 |
| `--starved`, a second time | 0.6 | 8, 12, 24, 28, 32 | 4, 16, 20 |

The plain test did worse than in the earlier runs, which were on other machines. So 67c700a ran it on these, at 0.9 of a core: seed 4 passed, and 12 and 16
failed. So few runs show neither a gain nor a loss from the fix under the plain test.

The runs that the plain test failed worst completed only 10 to 71 of 374 stages. Four also left bytes or coflows on a few hosts. Each of those had
submissions that the clients gave up on and could not release, which were probably admitted later.

Nine of the ten failures under `--starved` are waits: a call, a read or a stage that got nowhere in its time. **The tenth is a wrong verdict.** Under seed 32, four stages
blamed hosts 0 and 4, which were running, 120 s after the last fault. Logged dates are what told it from the false alarms.

The first suspect was the fabric, which is starved with the daemons. It reads at most 16 batches from each host in a pass, so the busiest hosts' datagrams wait in its
sockets. Those held up to 7 MB each and 127 MB in all, where a link's queue is 262 kB. In the second run of seed 32 the longest included those of hosts 0 and 4. A few late
hosts cause no strain, so their peers take them for dead.

To isolate it, seeds 4, 16, 24 and 32 ran with the fabric on a core of its own, and all daemons beside one spinner on the other. The plain test passed
seed 32 only, and `--starved` passed 24 and 32. There seeds 4 and 16 had no overlong wait, but **66 and 91 stages blamed a running host**, two hosts in each run, 50 to 90 s after the last
fault. So the fabric is not the whole cause. Why those hosts fell silent is not known, and the code before the fix was not run this way.

One run of the mute daemon also broke P3: a read at a host that had lost its disk gave `host_lost` for a sender that was down, but was not that flow's.
[guarantees.md](../docs/guarantees.md) allows a read to fail for another flow's sake, and the checker does not. Whether that was the cause was not confirmed.

## Why running hosts were taken for dead

The runs above logged only that a blame was made. This time 770b50c was patched to log the state of the link with each blame, and every 2 s how long
each engine had gone without emptying its socket. Seeds 4 and 16 ran on rack with `--starved`, the fabric on one core, and all 48 daemons beside one
spinner on the other for 200 s. Seed 4 passed four times. Seed 16 failed three times of four, always for the same few hosts.

The guess beforehand was a handshake that never ends when answers are slower than its repeats. It was wrong. **In all 128 blames after the last fault the
blamed host had been heard from** within the timeout, most within 0.4 s. It made five passes of its loop a second, read at most 64 datagrams in each, and had not emptied
its socket for a minute. So it was acknowledging all the while, but what it acknowledged was 5 or 6 s old. Three things kept it there:

- Silence counts until new bytes are acknowledged, since being heard does not show that a peer hears us.
- Strain needs late answers from a quarter of a host's peers, and only two or three hosts were behind. Their peers kept a tick of 133 ms.
- At that tick 47 peers offer 350 repeats a second, which is all that the host could read. Detours added more, and a late answer to a knock counted as a cut link.

| Option | Verdict |
|---|---|
| Count any datagram as life | A host that sends and cannot hear would never be given up |
| Count any acknowledgement as life, even of old bytes | Says nothing of how long to wait for the next, and leaves the repeats |
| Strain for each peer, measured by the watcher | The watcher's first sample comes after the timeout |
| **The host that is behind tells its own strain** (5d208c8) | It knows first, since every answer waits in its socket. A deaf host hears no answers, so it has no strain to tell. One byte a datagram |

| | Without | With |
|---|---|---|
| Seed 16, real, on 770b50c's engine: runs with a wrong blame | 3 of 4 | 0 of 8 |
| In memory, 8 ms to read a packet: the longest wait in the socket | 4.0 s (full) | 1.4 s |
| The same at 12 ms | 6.0 s (full), and coflows fail | 2.3 s |
| At 30 ms | Not run | 15 s (full), and none fails |

The price is that a host which dies while it is behind is given up later, by its last tick of at most 16 s. A watching client still hears of it in time, as `slow`.

## What is still true

- Strain needs late answers from a quarter of a host's peers. One machine that all but stops for the whole host timeout is taken for dead.
- `replay --chaos` fails on a starved machine, and with `--starved` it often does.
- Strain stops growing at a tick of 16 s, and nothing refuses new coflows for lack of CPU.
- No cluster of 4,000 hosts has been starved, and the 125 hosts a machine of the first collapse have not been tried again.

## Starved hosts in 0.3.0

### 332 hosts, starved for a minute at peak

500 stages arrive in 200 s, on links of 5 Mbit/s at 35% load: 1.3 million flows and 14.5 GB. In the busiest minute,
from 90 to 150 s, the daemons and the fabric get 5% of the CPU that they would have
used, while stages keep arriving. All limits have their defaults.

![Goodput, control traffic and CPU over time, starved and not. The starved minute is shaded](../docs/performance/overload.svg)

| Seconds | Goodput a host | Unstarved | Control traffic a host | Cores a machine | Unstarved | Threads waiting for a core |
|---|---|---|---|---|---|---|
| 0 to 90 | 179 kB/s | 179 kB/s | 6.3 kB/s | 2.8 | 2.9 | 8 |
| 90 to 150, starved | 3 kB/s | 292 kB/s | 2.7 kB/s | 0.20 | 4.1 | 231 |
| 150 to 155 | 31 kB/s | 104 kB/s | 41 kB/s | 2.7 | 2.4 | 200 |
| 155 to 160 | 109 kB/s | 62 kB/s | 40 kB/s | 5.7 | 2.0 | 72 |
| 160 to 165 | 220 kB/s | 154 kB/s | 31 kB/s | 5.8 | 3.9 | 107 |
| 165 to 200 | 437 kB/s | 228 kB/s | 18 kB/s | 5.1 | 3.8 | 57 |

Goodput passes that of the unstarved run within 10 s, and after 15 s works off the backlog at 70% of the links' rate.
**All 500 stages completed, no host was blamed, and every byte was read back and was right.** The late rise in CPU is
that reading.

| Stages that arrived | Count | Mean time | Unstarved |
|---|---|---|---|
| Before 90 s | 210 | 7.7 s | 5.0 s |
| While starved | 177 | 65.7 s | 6.1 s |
| In the next 15 s | 40 | 17.9 s | 3.6 s |
| 15 to 30 s after | 35 | 15.5 s | 6.3 s |
| 30 to 50 s after | 38 | 6.8 s | 4.0 s |

### Method

Four virtual machines of 8 AMD EPYC cores each run 83 hosts and their part of the fabric, as in
[workloads.md](../docs/workloads.md#several-machines). On each:

```sh
tagflow generate --seed 5 --hosts 332 --link-gbps 0.005 --stages 500 --seconds 200 --load 0.35 > stages.jsonl
export TAGFLOW_CLUSTER_SECRET=...   # the same on each
scripts/starve.py --at 90 --seconds 60 --spinners 4 -- tagflow replay stages.jsonl --fabric-threads 4 \
    --machines ADDRESS,... --machine N --start-at T --json partN.json > partN.csv
```

`starve.py` confines the daemons and the fabric to one core, beside processes that spin. The clients and the network
between the machines are spared. With `--seconds 0` it only records. Collect each run's files in a folder, and then:

```sh
tagflow compare --merge starved/part*.json
scripts/starve_plot.py starved unstarved > overload.svg
```

Check the `cores_used` column, which comes from the kernel. These kernels share a core equally between sessions
(`sched_autogroup_enabled`), so four spinners leave a fifth of it. One that shares it between threads needs hundreds.

### A short host timeout

A timeout of 4 s makes hosts probe and repeat far more often, and leaves little room for delay. This tries it on 48 hosts, which get
under half of a core for the first 120 s.

```sh
tagflow generate --hosts 48 --link-gbps 0.1 --stages 374 --seconds 40 --width 40 > stages.jsonl
scripts/starve.py --at 0 --seconds 120 --cores 2 --spinners 2 -- \
    tagflow replay stages.jsonl --scale-link 0.25 --set limits.host_timeout_ms=4000
```

On three seeds, all 374 stages completed and no host was taken for dead.

### With faults as well

**`replay --chaos` does not pass on a machine this starved.** Its clients give a host 3 s, and it expects to hear a verdict soon after the fault
that caused it. `--starved` is an extra, looser test for such a machine:

| | `--chaos` | With `--starved` |
|---|---|---|
| A host's time to answer, before the next is asked | 3 s | 25 s, so clients also repeat far less |
| A `host_lost` verdict must be fair | When it is heard | When its steward logged it, however late it is heard |
| A client gives up after | 150 s | 150 s, plus the time by which the faults overran their plan |

```sh
scripts/starve.py --at 0 --seconds 250 --cores 2 --spinners 1 -- \
    tagflow replay stages.jsonl --scale-link 0.25 --chaos 20 --starved
```

There a client may wait longer than even `--starved` allows. No running host is blamed, since one that
falls behind [says so](../docs/verdicts.md#links-and-liveness). `tests/control/storms.rs` checks that for a host whose socket is 15 s behind.
