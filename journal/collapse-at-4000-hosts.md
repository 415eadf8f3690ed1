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

## What is still true

The caps are shares of a link, and know nothing of CPU. 1,000 daemons on a 32-core machine that other work had
already saturated (load average 70) spent most of their traffic on retries, and had moved about half of a 200 s
workload after 340 s, when they were stopped. That was before 4ff7aba.

## Still open in 0.2.0

Twenty seeds of `replay rack.jsonl --scale-link 0.25 --chaos SEED` ran five at a time beside other tests, at a load of
120 to 170 on 32 cores. Sixteen kept every promise. Seeds 4, 8, 12 and 16, whose host timeout is 4 s, did not end, and
were stopped after 3 to 9 minutes. In seed 4 each host had about 40 of its 47 peers silent, and sent 0.8 MB of control
traffic a second, or 27% of its link. The fabric's one thread was busy with it, and the storm went on once half the
machine was idle.

Seed 20, with the same timeout, began as the load fell, and passed with 4.1% control traffic. So did seed 8 when run
again then, with 3.3%. We do not know which messages sustain the storm, or whether 0.1.0 does the same under that load.
Suspects are the ticks, which shrink with the host timeout, and the detours through a third host, which multiply repeats.
