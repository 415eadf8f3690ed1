# Faults and overload

Unless stated, the figures are of 0.3.0, from **real** daemons on virtual machines with 8 AMD EPYC cores. They predate the present membership and the [refusal of work under overload](../../docs/limits.md#overload).

## Seeded faults

    for from in 20000000 1020000000 3020000000; do tagflow soak --from $from --seeds 41000; done

On `cdb5aad9`, a late build of 0.5.0, 16 of these 123,000 **simulated** [seeds](../../docs/testing.md#seeded-faults) broke a promise, and none gave a wrong byte. One admitted an ID twice, which is fixed.
The others are [hangs and false failures](../../docs/known-issues.md#load-and-costs). Each 10,000 seeds take about 40 minutes of CPU.
Some bugs show in fewer than one seed in 100,000, so a run does not rule them out.

    tagflow generate rack > rack.jsonl
    for seed in $(seq 201 220); do tagflow replay rack.jsonl --scale-link 0.25 --chaos $seed; done

None of 20 real runs broke a promise either. Of their stages, 7,129 completed, 481 failed and 390 were refused. Nearly all of the causes that the reports listed were disks that the seed had filled.
[The journal](../independent-check.md) has the runs of the [independent check](../../checks/README.md).

## One bad host under load

    sudo tagflow bad-host --seeds 11,12,13 --faults none,kill,pause,slow-link,slow-disk
    sudo tagflow bad-host --seeds 11,12,13 --faults kill --spare

Eight hosts at 1 Gbps and 60% load save into memory, and the fault comes at the peak ([method](../../tools/lab/README.md#tagflow-bad-host)). About 160 stages involve the host, and 38 to 56 *bystanders* do not. Each cell has the three seeds.

| Fault | Involved, mean in s | Bystanders' mean, over health | Their p99 | First heard, s |
|---|---|---|---|---|
| None | 0.22, 0.19, 0.15 | 0.97, 1.02, 0.90 | 0.97, 1.00, 0.71 | |
| Killed, with a spare host | 0.45, 0.42, 0.27 | 0.97, 0.93, 1.01 | 0.90, 0.90, 1.03 | 1.3, 1.2, 1.3 |
| Killed, with busy stand-ins | 0.44, 0.44, 0.25 | 1.02, 1.24, 0.87 | 1.09, 1.13, 0.68 | 1.3, 1.3, 1.3 |
| Paused for 3 s, and rerouted | 0.49, 0.45, 0.30 | 1.01, 1.18, 0.89 | 1.03, 1.03, 0.72 | 1.4, 1.8, 1.3 |
| A link at a tenth | 2.1, 2.0, 1.6 | 0.84, 1.09, 1.07 | 0.85, 1.04, 1.37 | 0.8, 0.9, 1.3 |
| A disk at a tenth | 1.2, 1.2, 0.9 | 1.06, 1.05, 0.89 | 1.01, 0.98, 0.74 | 0.6, 0.7, 0.7 |

No stage failed, no live host saved a flow twice, and no healthy host was reported. A client of the paused host's own daemon hears nothing until that resumes.
With busy stand-ins, seven hosts do the work of eight, which slows bystanders [even with no death](../reroutes.md#the-bystanders-p99).

## A rack is cut off

    tagflow generate --seed 11 --hosts 320 --link-gbps 0.01 --stages 4000 --seconds 80 --load 0.4 --width 12 > w.jsonl
    tagflow replay w.jsonl --rack-hosts 40 --oversubscription 1 --fabric-threads 4 --machines ... [--cut-rack-at-peak 30]
    scripts/rack_cut.py w.jsonl calm.json cut.json

One of eight racks is cut off at peak load. Stages with no sender or receiver there all completed, in 0.96 times their usual mean, although some of their keepers were there.
After a cut of 30 s the rack's own stages completed too. A cut of 75 s outlasts the host timeout, and failed 1,066 of those 2,529 with `host_lost`.

## Overload

332 hosts at 5 Mbit/s run on four machines. In the busiest minute, the daemons and the fabric get 5% of the CPU that they need, while stages keep arriving.

    tagflow generate --seed 5 --hosts 332 --link-gbps 0.005 --stages 500 --seconds 200 --load 0.35 > stages.jsonl
    scripts/starve.py --at 90 --seconds 60 --spinners 4 -- tagflow replay stages.jsonl --fabric-threads 4 --machines ...

![Goodput, control traffic and CPU over time, starved and not. The starved minute is shaded](overload.svg)

Almost nothing moved in that minute, and the p99 of admission was 72 s. Within 10 s of its end, goodput passed that of an unstarved run. All 500 stages completed, no host was blamed, and every byte was right.
[The journal](../collapse-at-4000-hosts.md#starved-hosts-in-030) has the full method and figures.

Starving was measured only on slow links. A real death takes longer to notice meanwhile. If one machine alone all but stops for the host timeout, its hosts are taken for dead, since their peers are under no strain.
`replay --chaos` does not pass on a starved machine, and even its looser form, `--starved`, may not.
