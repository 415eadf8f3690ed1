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
