# What the order costs

This page shows where the [order](../../docs/protocol.md#order) does worst. The figures are of 0.3.0, and are **simulated** under the [usual conditions](simulated.md#method), unless a section says otherwise. Hall has seeds 201 to 203.

    scripts/figures.py worst tenants speeds ragged paths --workloads rack hall crowd --dir reports

## The worst stage

Each stage's time under `fifo-tiers` is divided by its own time under `fair`.

| Workload | Worst stage | Worst of those over 1 s under `fair` | Stages over twice |
|---|---|---|---|
| trace | 1.46 (18 ms against 13) | 1.29 | 0 of 526 |
| rack | 2.02 (3,075 ms against 1,520) | 2.02 | 1 of 2,400 |
| rack, seeds 301 to 308 | 4.21 (5,691 ms against 1,351) | 4.21 | 1 of 3,200 |
| hall | 1.79 (2,335 ms against 1,306) | 1.79 | 0 of 1,800 |
| crowd | 13.3 (263 ms against 20) | 1.06 | 3 of 6,000 |

## Beside a saturating load

These runs are **real**, with four daemons on an AMD EPYC virtual machine and disks in memory. One stage takes 2 s alone, while other clients keep small stages under way. Each figure is the worst of three runs at 100 Mbit/s and three at 1 Gbps.

    TMPDIR=/dev/shm PYTHONPATH=clients/python/src scripts/contend.py --gbps 1

| The stage | Result |
|---|---|
| By default | It takes 2.5 times as long as under `fair`, or 4.3 times where eight hosts share a rack's link |
| Of a tenant with its own weight | It gets at least 90% of its share, and the other tenant 87% |
| With a higher priority | It takes up to 1.04 times its time alone, or 1.15 on a rack's link |

The load adds up to 11 ms to a short urgent stage. In simulation, a tenant gets as little as 54% of its share of a rack's link beside stages of 1 ms. [The journal](../tenants.md#beside-a-saturating-load-in-030) has every case.

## Tenants

The stages are dealt in turn to tenants of equal weight. Each figure is the mean stage time over that with no weights, which is why weights are off by default.

| Workload | 2 tenants | 4 | 16 | `fair`, for comparison |
|---|---|---|---|---|
| rack | 1.29 | 1.59 | 1.82 | 3.09 |
| hall | 1.11 | 1.20 | 1.25 | 2.05 |
| crowd | 1.08 | 1.22 | 1.65 | 4.47 |

## Uneven stages and links

In ragged workloads a quarter of the flows are absent, and the sizes of the rest have a long tail. On rack and crowd, whole or in four batches, the mean is 1.12 to 1.14 times ideal Sincronia's. With no declared sizes it is 0.65 to 0.86 times ideal Aalo's.

When one host in 16 or in 4 has a link and disk of 0.4 times the rate, the gain over `fair` is 3.2 to 3.5 on rack, and 2.3 to 2.8 on hall.

## Long round trips

On hall, the mean is 1.04 times ideal Sincronia's with a round trip of 0.1 ms, 1.06 with 1 ms, and 1.09 with 2 ms.

## A shared core

Here racks of 40 share a slower link to the core. Hall's figures are of 0.4.0. Fleet's are of [a build of 0.3.0](../shared-core.md#fleet) that had other loss limits.

    tagflow generate hall --seed 701 > hall.jsonl
    tagflow sim hall.jsonl --rack-hosts 40 --oversubscription 4 --chunk-kib 256
    tagflow ideal hall.jsonl --rack-hosts 40 --oversubscription 4 --step-ms 2

    tagflow generate fleet --seed 201 --load 0.2 > fleet.jsonl
    tagflow sim fleet.jsonl --rack-hosts 40 --oversubscription 3
    tagflow ideal fleet.jsonl --rack-hosts 40 --oversubscription 3 --step-ms 20

| Mean stage time, ms | Ideal fair | Sincronia | Tagflow | Over Sincronia |
|---|---|---|---|---|
| hall, seed 701 | 935 | 200 | 250 | 1.25 |
| hall, seed 702 | 1,190 | 215 | 274 | 1.27 |
| hall, seed 703 | 881 | 247 | 287 | 1.16 |
| fleet at 20% load | 8,480 | 2,290 | 2,390 | 1.04 |

## Hard conditions

    scripts/holds.py --seed 7
    sudo scripts/holds.py --real --runs 3

In 0.3.0 and 0.4.0, 10% loss made stages take 1.3 to 1.5 times as long, and switch queues of only 256 KiB at 25 Gbps up to 1.8 times. Progress that was 50 ms stale cost 13% in racks.
On a real core link of 1 Gbps, one flow took 38 to 60% beside a cubic connection. [The journal](../shared-core.md#figures-up-to-050) has every case.
