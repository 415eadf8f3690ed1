# The data path

These are **real** daemons on one machine over loopback, with encryption on and every byte checked. No physical card was used. The disk is virtual, and its flush may not reach the medium.

## Small flows and short stages

Six daemons with real-time priority share five AMD EPYC cores (Zen 3) and one disk with their Python client. That client is a separate program from `tagflow bench`.

Each figure is one run. The hypervisor took about 7% of the time from 0.4.0, and 4% from 0.5.0 (`6066e1e3`). The calm runs are of earlier builds of 0.5.0, and only they meet any target.

| | 0.4.0 | 0.5.0 | Calm runs | Target |
|---|---|---|---|---|
| Flows of 16 kB a second | 41,000 | 66,000 | 93,000 to 100,000 | 150,000 |
| Reading them, one reducer after another, Gbps | 2.9 | 5.4 | 7.9 to 8.7 | 10 |
| A million flows of 1 kB until read, s | 18.9 | 6.4 | 4.3 | 3 |
| 1 MiB beside a giant until read, ms | 43 | 13.5 | | 10 |
| That giant, Gbps | 16.5 | 14.6 | | Within 10% |
| A waiting reader has 1 GB, over the verdict's time | 2.16 | 1.58 | 1.01 | 1.15 |
| A tiny stage in memory until read, ms | 4.9 | 2.7 | | 1.3 |
| A short stage's CPU, ms | 10.9 | 7.0 | | 4 |
| `read --into` of 1,000 flows, ms | 884 | 552 | 154, 485 | 200 |

These misses have been traced:

- **Flows of 16 kB.** A quarter of the sender's time goes on checking that each mapper's data and index still have their names.
- **Reading them.** Each call waits for a lookup and for its first load, and its bytes are copied three times on their way from the page cache to the socket ([journal](../reading-small-flows.md)).
- **A million flows.** They travel in bundles, but the receiver keeps entries for each. No step has over an eighth of the time.
- **A tiny stage.** With its read and release it takes about 40 passes of the control plane ([journal](../cost-of-a-stage.md)).

## Bulk transfers

Two hosts share 32 Zen 3 cores, and write with direct I/O to a device that keeps nothing, so these bytes were not read back. Each figure is from one or two runs of a development build of 0.5.0 ([journal](../receiving.md#two-hosts-with-a-device-that-keeps-nothing)).

| | Gbps | CPU-seconds for each GB, at both ends |
|---|---|---|
| Large flows at 25 Gbps | 24.6 | 1.20 |
| *The best copy over TLS* | 25.0 | 1.35 |
| Flows of 64 KiB | 24.6 | 1.69, which misses 1.4 |
| MTU 1500 with no offloads | 19.6 | 5.2 |
| 100 Gbps, one way | 98.2 | 1.48 |
| Each way at once | 61 to 70, which misses 80 | About 2 |

In the last, the kernel's copies cost nearly twice as much as one way. Emerald Rapids cores reach 87 to 90 Gbps.

Bulk rates to a disk, several disks, memory and recovery were last measured [in 0.4.0 or earlier](../earlier-figures.md#the-data-path).
A host then saved 15 Gbps to a disk that could take 20, and served again 0.4 s after a crash with 100,000 flows.

## Measuring your machine

```sh
tagflow bench --json report.json
tagflow bench --only durable,small-stage --mtu 9000 --runs 1
```

`--help` lists the scenarios. Bulk sizes shrink on a machine with under 16 cores or little space. The *disk's own rate* is four threads of direct 4 MiB writes, synced every 32 MiB.
The *baseline* is a copy over four TLS connections into one synced file for each flow.
