# CI on two cores

`.ci/run` took 1,140 to 1,230 s of the 20 minutes that it has. No check could go. All figures are from one busy AMD EPYC virtual machine, and single runs.

## Where the time went

At `84afe14` a run took 1,710 CPU-seconds. The protocol's and the simulator's tests had 305 of them. The checks on real processes mostly sleep, and none
of them began before every test was built.

| Change | Effect | Kept |
|---|---|---|
| Build the binary first, and the other tests while `checks.local` sleeps | About 130 CPU-seconds leave the critical path | Yes |
| The test cluster keeps its hosts' deadlines in order, where it asked every host at each event | The control tests fall from 109 to 48 CPU-seconds | Yes |
| The register's model hashes a state at once | The protocol's unit tests fall from 93 to about 65 | Yes |
| No optimising of the other crates' unit tests | The daemon's take 22 CPU-seconds to build, where its library takes 57, and run as fast | Yes |
| No optimising of any test | The store's tests run for 59 CPU-seconds, not 15, and the protocol's did not end in 200 s | No |
| One codegen unit | The simulator builds in 152 CPU-seconds, not 136, and runs 15% faster | No |
| The same at `opt-level = 2` | 183, and 29% faster | No |
| Build with `clippy-driver`, and so lint in the same pass | It lengthens the build, where a separate pass runs on idle cores. Tests would also run another compiler driver's code | No |
| Build pyspark's wheel uncompressed | 12 CPU-seconds | No |

The first guess was to leave all tests unoptimised, because that shortens the build most. It had been judged by the build alone.

Timed in four parts, each on two cores of its own, the run now takes 227 s to the binary, 115 s for the black-box check and Python, about 260 s for the
other tests on real processes, and 213 s for Spark.

## Three tests that failed by chance

Running eight copies of one test on two cores shows in a minute what whole runs show once a day.

- `vanishing` counted a daemon's descriptors as soon as it listened. It opens the watch on its socket just after, so the count could be one too low for ever.
- `damage_in_the_middle_of_a_read` restarted a host and then damaged its disk. A host that has two copies of a flow reads the new one as it starts. It sometimes found the
  damage, and mended it before the test had removed the source: 9 of 200 runs. The bytes were right each time. With a read before the damage, none of 300 failed.
- `a_light_coflow_passes_the_backlog` had a disk that took no time, so one writer could end the backlog while the other lacked a core: 19 of 140 runs. With a rate for the disk, none of
  200 failed, and the test still fails if batches go in order of age.

## On 32 cores

A run took 1,555 s, one step after another. Spark's check and its ordeals mostly wait, so they now run beside the Rust tests and the fault scripts. Checked-in disks replace the builds of two old releases.
`.ci/gate` took 275 s on four cores of a Xeon, with its dependencies built.

`compaction_in_turns_loses_flow` failed once at a load average of 85, with no flow lost and one disk not compacted. It took any deleted segment for the end of a compaction, and looked a second later.
It now waits, within the same 60 s, for a new segment too. That cause is likely and not proved: 13 further runs under load passed.

## Who got the cores

Linux shares a busy machine out by session, and only then by thread. Spark's harness gave each of its processes a session, while 24 fault scripts shared one. `nice` counts only within a session, too.
Spark's processes now get only a process group, each fault script gets a session, and the scripts start once Spark has ended. With the whole suite on a saturated machine, 17 of 640 scripts had failed, mostly by a time limit.

`two_copies_outlive_a_rack` failed 7 of 54 runs. It took a copy that was no longer listed for deleted. Since the gate, such a copy stays until the others have been read back, and in the four failures that we looked into, a third host still served the right bytes.
The test now wants both listed holders to serve at once, and the third copy gone within the same 30 s.

`bytes_that_a_failed_sync_destroyed_are_written_again_before_they_are_acknowledged` once counted one failure of its two. By reading, the second fault can hit the mend that follows the first, whose failures are not counted. It now awaits that mend. The cause is not proved: 3,600 runs on starved cores did not show it again.
