# Scale

The figures are of 0.3.0 unless stated, and each is from one run. **Real** ones come from AMD EPYC virtual machines, with a daemon for each host, encryption, synced disks, and every byte read back. **Simulated** ones use the [usual conditions](simulated.md#method) at 25 Gbps.

## Real runs

Rack has 48 hosts at 100 Mbit/s, on one machine of 32 cores. Fleet is cut to 264 hosts at 5 Mbit/s, on [four machines](../../docs/workloads.md#several-machines) of 8 cores.

    tagflow generate rack --seed 70 --stages 300 --seconds 30 > rack.jsonl
    tagflow replay rack.jsonl

    tagflow generate fleet --seed 7 --hosts 264 --stages 165 --seconds 150 > fleet.jsonl
    tagflow replay fleet.jsonl --scale-link 0.0002 --fabric-threads 4 --machines ...

| Workload | Mean | p99 | Gain over ideal fair sharing | Ideal Sincronia's gain | Control, worst link |
|---|---|---|---|---|---|
| rack, seed 70 | 568 ms | 7.8 s | **2.6** | 2.9 | 0.77% |
| rack, seed 71 | 611 ms | 12.0 s | **2.6** | 2.8 | 0.72% |
| rack, seed 72 | 501 ms | 7.2 s | **2.4** | 2.7 | 0.74% |
| fleet | 5.16 s | 43 s | **2.25** | 2.54 | 6.6% |

Scaling a link down costs gain, because messages keep their size. No daemon of fleet took over 25 MiB. [The journal](../real-runs.md) has runs with loss, slow disks and racks, and one of 4,000 hosts on 61 machines.

### The fabric

    cargo run --release -p tagflow-fabric --example rates -- 48 0.1 8972 3   # hosts, Gbps, datagram, threads

In 0.2.0, on 32 idle cores, the test network held every link within 0.1% of its rate. That took 1.3 cores for 48 hosts at 100 Mbit/s, 3 for 1,000 at 10 Mbit/s, and 7.5 for 16 at 1 Gbps.
One thread serves a link, and filled only 66 to 94% of 10 Gbps, so run such links with `--no-fabric`.

## 50,000 live coflows

    tagflow bench --only live-ids --mtu 9000 --runs 1
    scripts/scale.py live-ids

The first command runs 50,000 coflows of one 1 KiB flow on **real** daemons, and releases none. A host that is the steward, a keeper and the receiver of all of them holds 227 MiB, or about 4.1 kB each, and has 0.6 Mbit/s of control traffic at rest.
Spread over 32 hosts, they leave none with over 44 MiB. A coflow that is still moving, or has more flows, holds more.

The second **simulates** admitting as many at one host in 20 s, while its link is full. Control takes at most 0.38% of that link, or 0.56% at an MTU of 1,500.

## What can pass 1%

[Tiny flows and refused offers](../../docs/protocol.md#tiny-flows) keep to a budget for control bytes. These cases passed it in 0.4.0, or in the release that is named:

| Case | Control in the worst 10 s | Measured by |
|---|---|---|
| The receiver of 1,000 coflows restarts while they have no quorum, at 100 Mbit/s | 1.4% | `tests/faults/starving/refused_offers_of_many_coflows_pass_control_budget.py` |
| 200 senders in different coflows each offer 200 tiny flows to one receiver, at 100 Mbit/s | 1.4%, simulated | `cargo test -p tagflow-protocol in_different_coflows` |
| Dense open stages at 100 Mbit/s and an MTU of 1,500, in 0.5.0 | 1.24%, simulated | `scripts/holds.py` |
| 4,000 real hosts at 5 Mbit/s, in 0.3.0 | 49%. The simulator gives 15%, and the rest is unexplained | [The journal's run](../real-runs.md#4000-hosts-under-030) |

## Simulated extremes

| `scripts/scale.py` | Case | Result |
|---|---|---|
| `wait` | 1,000 coflows arrive on one link within 20 ms | None waits over 308 ms, where [the bound](../../docs/protocol.md#turns) is 690 ms |
| `wide` | 1,000 hosts each send 1 MiB to 1,000 others | 361 ms, against an ideal 336 ms |
| `handover` | The senders of a link's eight best coflows stop at once | The link loses 32 ms |

On 10,000 hosts, 656 TB in 6 million flows gave a mean stage time of 7.76 s, against 7.48 s for each stage alone. Control took 0.04% of the worst link.

    tagflow generate --seed 61 --hosts 10000 --link-gbps 25 --stages 2500 --seconds 60 --load 0.35 > big.jsonl
    tagflow sim big.jsonl
