# A fleet whose hosts come and go

Each figure is from one run of a late build of 0.5.0, with every byte checked. Misses are bold. The [journal](../fleet-targets.md) has the commands and details.

## 800 real daemons

    tagflow bench --only fleet-costs,fleet-life --mtu 9000

The daemons share 32 quiet Zen 3 cores, with their disks in memory. A tenth are stable, and 2% are dead. `fleet-life` runs 20 small stages a second.
Both runs were shortened: `fleet-life` to a sixth of its length, and `fleet-costs` by a host timeout of 15 s.

| Event | Result | Target |
|---|---|---|
| 100 hosts join and 100 leave each minute, for 157 s | None of 3,242 stages fails. A host serves within 5.5 s. Control takes 0.2% of a link | 15 minutes; 10 s; 1% |
| A tenth of the transient hosts vanish in 31 s | None of 638 other stages fails. Their mean is 14 ms, and was 17 before | Under 10% more |
| A stable host restarts | 210 to 406 datagrams | 5,000 |
| A power cut | A new stage completes after 5 s and 230 datagrams a host. Of 20 older coflows, 4 wait, as those with a dead voter must | |
| A transient daemon idles | 22 MiB | 64 MiB |

A lapse's datagrams are lost among the 580 a second that this fleet sends at rest.

## 10,000 simulated hosts

    tagflow sim-fleet

Of these, 200 are stable and 2% dead, under 400,000 small stages an hour.

| Act | Result | Target |
|---|---|---|
| `churn --minutes 15` | A host serves within 2.1 s. Control takes 0.008% | 10 s; 1% |
| `surge`: 1,000 join and 1,000 leave at once | 1.1 s; 0.05% | 10 s; 1% |
| `vanish` | The mean stays at 3.57 ms | Under 10% more |
| `restart`, with 12,000 released records | 784 datagrams | 5,000 |
| `restart-held`: 1,500 are unreleased | **5,862**, since each is written again | 5,000 |
| `lapse` | 77 datagrams | 200 |
| `power-cut` | 50 datagrams a host, and 42 among 500 hosts | Linear |
| `cold-start` | **569** a host, and 250 among 500. Control takes **2.6%**, since each host fetches every key | Linear; 1% |

## Six hosts at 1,000 stages a second

`scripts/stage_rate.py` offered stages of two 16 kB flows for 72 minutes, with the default retention of 60. The daemons used six cores of a busy machine, with their disks in memory.
All 4.3 million stages completed, and none was refused. Memory was still rising slowly at the end.

| Minute | 10 | 30 | 60 | 65 | 72 |
|---|---|---|---|---|---|
| Stages a second | 995 | 996 | 999 | 1,004 | 1,001 |
| Median, with reads and release, in ms | 9.3 | 10.3 | 5.2 | 5.5 | 5.6 |
| The largest daemon, in MiB | 127 | 305 | 566 | 609 | 627 |

## Overload

The same script offered stages to six daemons on one core. The targets are a refusal within 1 s, and 80% of the peak's useful work.

| Offered a second | 400 | 600 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|---|
| Completed a second | 393 | 374 | 364 | **310** | **0** |
| Slowest refusal | None | 0.6 s | 0.1 s | 0.2 s | **1.2 s** |

The table is of 0.5.0, whose [limit](../../docs/limits.md#overload) started too late. At ten times the peak, 0.6.0 ended 66 to 155% of it in eight runs with the load of `tests/faults/load/refusals_crowd_out_stages.py`, on a machine so busy that the peak itself varied by half. Two were under 80%.
