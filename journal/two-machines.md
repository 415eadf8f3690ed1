# One flow between two machines

**Kept: a thread that receives a trickle of single datagrams lets them gather for 160 µs.**

## The problem

Between virtual machines, through a tunnel that is a process on each, one flow got as little as three quarters of cubic's rate. We had blamed the controller, since a tenth of the bytes were lost.
On a pair with a fast tunnel, cubic took 1.6 Gbps:

| Rate over cubic's | MTU 9000 | MTU 1500 |
|---|---|---|
| Defaults | 1.07 | 0.63, 0.66 |
| A limit that regrows by 8 kB, not 48 | 1.04 | 0.69 |
| `link.gbps = 2`, with which nothing was lost | | 0.73 |
| `link.lanes = 1` | | 0.95 |
| `link.realtime = false` | | 1.04 |

So it was the threads. A tunnel joins no datagrams. Each one woke a receiving thread, which at real-time priority takes the core that it last had, even from the tunnel while another is idle.

## Options

Two daemons and a process that copies packets between two `tun` devices, all on four cores of one machine, show the same more strongly. Gbps at MTU 1500, where cubic gets 1.5 to 2.6:

| | |
|---|---|
| Before | 0.6 |
| Small batches gather for 40, 80, 160 and 320 µs | 1.2, 1.4, 1.5, 1.5 to 1.6 |
| **For 160 µs, once eight have come in a row** | 1.35 |
| No real-time priority | 2.0 to 2.4 |

The eight keep a short stage from waiting. Real-time priority stays, because without it busy cores cost the whole gain of the order ([workers.md](workers.md)).

## Between machines again

Flows of 200 MiB, in turn with cubic. Cells are the median rate over cubic's, of three to five runs.

| Cubic, Gbps | MTU 1500, before | After | MTU 9000, after |
|---|---|---|---|
| 1.5 to 1.9 | 0.71, 0.65 | 0.96, 0.88 | 0.97 |
| 0.35 to 0.39 | 0.72 | 0.77 | 0.91 |
| 0.33 | 0.93 | 0.91 | 0.91 |
| 0.30, with 150 MiB | | 0.86, 0.92 | |

## What is left

A slow tunnel has some other cause, which we did not find. There the daemons are told 70 times the true rate. Each flow opens with a window of about 20 MB, a seventh to a third of its bytes are
dropped, and the path is probed several times a second. Two changes were tried on the last pair:

| | Rate over cubic's | Bytes sent again |
|---|---|---|
| Neither | 0.86, 0.92 | 14% |
| A cut keeps no more than has come since the lost grant | 0.92 | 8% |
| Probes are eight times as far apart as data took before the last | 0.90 | 24% |
| Both | 0.92, 0.90 | 8% |

The rates are within the noise, so neither was kept. On the fast pair, daemons with no real-time priority still get a fifth more. Taking that priority only while cores are busy is untried.

## Figures published with 0.4.0

Start a daemon on each, with its data in memory. Then run one of these on the receiver, and the other on the sender:

    scripts/one_flow.py receive RECEIVER
    scripts/one_flow.py send RECEIVER FILE SOCKET --mtu 1500 --runs 3

**Real**: four pairs of virtual machines with 4 cores, joined by tunnels, with `link.gbps` left at 25. A flow of 150 or 200 MiB takes turns with one cubic connection. Cells are medians, and two pairs ran twice.
The script does not read the bytes back.

| Cubic, Gbps | Tagflow's rate over cubic's, MTU 9000 | MTU 1500 |
|---|---|---|
| 1.5 to 1.9 | 0.97 | 0.96, 0.88 |
| 0.35 to 0.39 | 0.91 | 0.77 |
| 0.33 | 0.91 | 0.91 |
| 0.30 | | 0.86, 0.92 |
