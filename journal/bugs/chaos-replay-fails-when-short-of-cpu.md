# `replay --chaos` fails on a machine that is short of CPU

**Found by** tests of the transport.

**How it showed.** With 24 daemons on a fifth of a core or less, calls got nowhere for 150 s, and the replay judged two `host_lost` verdicts wrong.

**Cause.** In the replay, so far as we could trace it. We ran 0.3.0 three times with four spinners, and one run had such a verdict.

- The seed's plan cuts every host's power four times, and the replay waits for each process to die, which took 1 to 2 s. The 15 s of faults lasted until 156 s. Clients give up after 150 s.
- The blamed host had been dead four times, for 21 to 35 s each, under a host timeout of 4 s. The coflow was submitted at 13 s and its client first got an answer at 194 s. Without `--starved`, a verdict must be heard within 6 s of the outage. That run's logs were not kept, so we do not know when it was decided.
- `--starved` judges a verdict by when its steward logged it. Two more runs of 0.3.0 with it had 36 such verdicts, all fair. A run of this release had none.

**Fix.** None. No running host was shown to be blamed. With `--starved`, one of those three runs passed. In the other two, one and four of the misbehaving clients gave up after about 250 s, while a backlog of 1.1 GB was still draining, which took 560 to 830 s. The same coflows ended by themselves in the run that passed, as late as 328 s. A run with eight spinners had not ended after 28 minutes, and we stopped it.

To pass, the replay would have to cut the power of all hosts at once, and be patient for as long as a coflow moves. Both change what the test does.

A second look tested the promise apart from the replay. 24 daemons with a host timeout of 4 s shared a core with eight spinners for 60 s, and their clients had other cores. No host was blamed and every call ended, the longest after 19 to 60 s by the machine's other load. But in two runs of five [a source never opened](source-never-opens-after-cpu-was-short.md), which is fixed.
The replay itself passed with `--starved`, in 172 s, on one core of a machine at a load of 70 to 220, with no spinners.

A later run of the script, on a machine at a load of 90 to 300, still failed. All 150 stages failed, and the ten that it listed had had no answer from their daemon. Eight misbehaving clients gave up at about 150 s, and no verdict was judged wrong.
At 420 s two hosts each still held one coflow with no bytes. That was not traced, and may be the coflows of clients that gave up.

**Test.** The script `hosts_short_of_cpu_are_not_blamed.py`, and `chaos_replay_fails_when_short_of_cpu.py`, which is still expected to fail. `tests/control/storms.rs` checks in simulated time that a host whose socket is 15 s behind is not blamed.
