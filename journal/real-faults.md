# What real faults found

`replay --chaos` applies the simulator's fault plans to real processes, and the same checkers read
what its clients saw. I first meant to write a separate client for it. The replay already retried,
failed over and read everything back, so the faults became an injector of 150 lines beside it, and
the load under faults is the load that is measured.

Twelve seeds on 12 hosts passed at once, and proved little. Everything below needed 48 hosts.

## A run that passed, and should not have
With hosts given up after 4 s, one run had 21% loss from 34 s to 41 s. There was no verdict from 36 s
to 46 s, and then 97 stages failed naming live hosts, up to 16 s after the network healed. The
control link timed retransmitted segments, so its one timeout fed on itself (fixed in 423a031, which
a simulated seed had also called for).

The checker passed that run. It excused a lost host if the outages since the start added up to the
deadline, and in a long run they always do. I found it only by reading the outcomes beside the plan.
An outage now stops counting after two deadlines of calm, and the same history has 47 violations.
Read a passing run's outcomes, not just its verdict.

## Twenty seeds on an overloaded machine
Four failed at 62d57f3, none with a wrong byte.

- **Collapse (seeds 4 and 8).** Faults ended at 45 s, but there was almost no verdict until 140 to
  220 s. Control traffic was 3.4 and 4.5 GB, more than the workload's data, and it ended only when the
  clients gave up. So it feeds on retries: some 250 clients each repeated a submission at the next
  host every 3 s, and terms repeat themselves on a timer into reliable streams that are already
  backed up. That much is read from the code, not shown. Seed 8 passed later on a quieter machine, so
  it takes a push to start, and a pass clears nothing.
- **A refusal after an admission (seed 5).** A submission was retried across power cuts and then
  refused for a full disk, yet all 20 of its hosts still held it 110 s later. Only the check that
  hosts end up empty saw this.
- **A full disk at a first start (seed 17).** The daemon could not create its journal, and exited. It
  now waits.

## The mix of faults
Full disks fail or refuse about an eighth of the stages, since a stage on 48 hosts is wide and even a
brief full disk ends it. That is allowed, but it removes load from the run. One seed in four has the
4 s deadline, and three of the five bad runs were such seeds: with the default 60 s no fault lasts long
enough to fail a stage, and the same trouble shows only as slowness.

## What a last reading found

Two faults that no test had reached, because no test did the forbidden thing. A reload refused a host
list that removed too many hosts, but a restart took it, and could leave a coflow too few keepers to
remember its verdict. And a reload accepted a new tenant's token a moment before confining it to its
roots. Both are fixed in f6dac11.

The replay was also too lenient in three places: it excused an expired lease after long outages, a
stage with no verdict when asked again, and a submission that was never answered. 52ce287 makes each a
broken promise, and the same 20 seeds still pass.
