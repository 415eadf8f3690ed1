# Independent tests of the fixes of 0.8.0

**Four of the new rules had brought bugs of their own, and the sentinel most.** Each tester was a model that had written none of the code. It had 10 to 20 minutes, where 30 were meant.

| Part | Finds | New with the fix | Fixed | Still open |
|---|---|---|---|---|
| Holders, answers, drains and the store | 4 | 2 | 4 | |
| The sentinel | 6 | 6 | 4, and half of one | Unbindable volumes, and a remount at once |
| Dask, `Exchange` and reads | 5 | 1 | 1 | Two wrong answers, and two false failures beside `drain --move` |
| The upgrade, and lost quorums | 4 | 1 | 1 | Survivors that are away in turns, their remedy, and a slow third drain |

The [known issues](../docs/known-issues.md) have those that are open.

## What held

- Six runs under random faults, with 2,644 coflows and 192 faults, lost no data and gave no wrong bytes.
- A failed coflow kept one version of each of 20,000 flows through a restart of all hosts.
- Disks of 0.3.0 to 0.7.0 opened after every host was killed, with complete, open and failed coflows.
- Forty random `Exchange` runs with drains, kills and pauses.
- The demo, and one seed each of `fast` and `blocks` beside TCP, had every byte right. They ran on a busy machine with a quick build, so their times are not published.

## The connectors, later

All of the leads on the connectors were real, and are fixed. Three jobs that were aimed at Spark's rule for maps that run again each gave wrong rows: [a stream's state](bugs/spark-state-store-keeps-old-rows.md), [a late list](bugs/spark-executor-stores-outdated-list.md) and [a committed file](bugs/spark-committed-file-keeps-old-rows.md).

A proxy cut the answers of eight kinds of read over TCP at each byte, and flipped a bit in each byte of their requests and answers. None of those 11,568 reads, by Python and by the command, gave wrong bytes.
A cut inside the headers of a single flow can give `DamagedError` where it should resume, and a flipped length can give `MemoryError`.

## Not tested by anyone but their authors

- The deadline of reads, unreadable sources, and the fixes of the finds above.
- Wiped headers, Btrfs holes, deposed stewards, and wrong clocks.
- The sentinel under systemd or a kubelet, and its leaks of descriptors and processes.

## Leads

- A read with `anywhere` once stalled for 36 s after a cancelled drain.
- A root on an unbindable mount may block `umount`. A sentinel may keep an old namespace's disks. A start beside a frozen sentinel may leave none for 30 s.
- Soak seeds 4077000100 and 5077000244 fail at ce34e62d, with a `host_lost` refusal and a release with another ticket. Both are [traced since](soak-with-lost-quorums.md#five-seeds-traced-at-785fc937).
- `large_sources_cause_overloaded`, as strict as in `d7d1c3d5`, fails on starved cores.

## The changes for speed and load

Two more testers, models that had written none of the code, had about 20 minutes each.

| Part | Finds | New with a fix | Fixed |
|---|---|---|---|
| Steps, shares, refusals and mounts | 5: [a call's date](bugs/delayed-call-sends-older-bytes.md), and four [sources out of sight](bugs/source-out-of-sight-counts-as-gone.md) | 4 were gaps in one | All |
| Timers under cuts, loss and pauses | 2: [relays](bugs/partial-cut-blames-reachable-receiver.md) and [probes](bugs/death-after-pause-is-noticed-late.md) | 2 | Both |

Six runs of the checker, with 1,818 coflows and 216 faults, broke no rule. One-way and pair cuts were gone round within 1.1 s, and takeovers took under 3.

Nobody but their authors has tested those seven fixes, the tenants' budgets, or the latest fixes to the connectors, the root and the refusal of overload. These leads are untried:

- Loans and repaired copies whose source is away. A call's wait before its daemon reads it.
- Lease and drain times beside a host that was behind, relays among over 256 hosts, and undecided takeovers behind thousands of complete ones.
- The new credit at 10 Gbps and above, and with real loss beside stutter.
- Drains and two copies of coflows with millions of flows. One reroute of 2,400,000 flows took a daemon to 1,040 MiB, and small stages to 2 s.
- `overload_of_many_hosts_is_not_refused` failed one of two busy runs after the last change to refusals. It and the slow hosts' scripts need a quiet machine and ten runs.
- The simulator's `trace` was not run with the new credit.
