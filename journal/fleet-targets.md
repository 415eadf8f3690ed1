# Measuring the fleet's targets

Several targets had only been simulated, or run for seconds. [The page](../docs/performance/fleet.md) has the results, all of fb0e8485. The simulated rows are of ae6609c8 or a little earlier, with no racks and no handshakes.

## 800 daemons

    tagflow bench --only fleet-costs --mtu 9000 --set limits.host_timeout_ms=15000
    tagflow bench --only fleet-life --mtu 9000 --fleet-seconds 157

Each ran as root in a network namespace of its own, from a build with thin optimisation. At their defaults they take 8 and 20 minutes. The full 15 minutes of churn have never run on real daemons.
Our first try ran both at once, and failed after 11 s because no thread could start. A daemon has about 28 threads, so 1,600 probably passed the kernel's 32,768 process IDs.

| Event | Seconds | Datagrams |
|---|---|---|
| 80 founders start | 0.7 | 37,000 |
| 720 hosts join | 12 | 188,000 |
| One transient host joins, with its token made and revoked; one leaves | 1.6; 0.04 | 19,600; 6,300 |
| One stable host joins; it leaves | 2.5; 0.9 | 35,600; 22,500 |
| A power cut, until the first new stage | 5.0 | 183,000, and 26,800 among 100 hosts |

Datagrams are those of the whole namespace, less the fleet's mean at rest. That is too coarse for small events: a transient host's restart gave -246 to -69, and a lapse -2,844 to 2,907.
The calm part lasted only 10 s and came just after the joins, which may be why its mean was the highest. So the comparison with the vanishing hosts is weak.

## A rate, for longer than the retention time

    tagflow cluster start --hosts 6 --no-fabric --link-gbps 10 --set link.realtime=true --data-root /dev/shm
    scripts/stage_rate.py $(for n in 0 1 2 3 4 5; do tagflow cluster socket $n; done) --rate 1000 --periods 72

The daemons shared 13 cores with compilers. No minute had fewer than 59,196 stages, the worst minute's p99 was 0.73 s, and the slowest stage took 1.5 s. No daemon logged a warning. Each directory ended at 1 GiB.
Of 4,147 sampled IDs, 3,474 were still complete and 673 had expired, none sooner than 3,601 s after its release.
Memory rose by 8.7 MiB a minute for an hour, and as fast while the tombstones filled. In the last eight minutes it rose by 2.3 MiB a minute. The run was too short to show that this ends.

We later looked for a leak, with a retention of 5 s and 4,096 tombstones. After about 80,000 stages and 12 s of rest, `heaptrack` found 3.4 MB in use on one host, and a peak of 9.4 MB. No large part of it grew with the stages, where that rise would have left 3 MB more.
Resident memory still crept from 54 to about 66 MiB in ten minutes at 400 stages a second, and followed the stages under way. So the likely cause is pages that buffers and glibc's heaps have touched. That is not shown, and neither run had an hour's records.

## Overload

The same cluster was started under `taskset` on one core, for `--period 5 --periods 4`. The rate is that of the last 15 s. A second run at 2,000 a second gave 302, and one refusal took 0.94 s.

Earlier runs had stopped at five times the peak. At ten times, no stage ended in any of three runs, and in two of them the client itself failed. In one we looked after 15 s.
The API's and the engine's threads had used 94% of the daemons' CPU, 68 coflows had verdicts, and the hosts together counted 38,000 live ones. With `link.realtime = false`, 150 to 290 stages ended a second, and refusals took up to 3.7 s.
So no [limit](overload.md) held until the backlog was too long to clear. A fixed bound on transits, and cheaper refusals, are the next things to try. Neither is built.

## The Helm chart

`packaging/helm/check` passed against the API server of Kubernetes 1.34.3. No kubelet has run its pods.
