# Three tests failed on a busy machine

**Found by** test runs beside other load.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `lanes_send_a_cold_file…` | 1 to 6 runs of 20 failed on a core shared with spinners | A burst that is taken over from a worker without a core may leave twice, as designed. A worker also counts a burst only after sending it | The daemon counts the bytes that are taken over, and the test allows just those. It waits for the count. 80 runs of 80 pass on such a core |
| `many_senders_and_duplicates…` | It timed out once | Its 201 new hosts all recall from each other, and its submission waits for that. On two cores that took over 70 s, where a call has 60, and the data then took 8 | It still submits at once, but the call's 60 s begin when the hosts are ready. Until then they must make progress |
| `check_passes_beside_a_dead_peer…` | A probe was still listed once, at a load of 300 | From reading, as nine runs on a starved core passed. A member hears of a release after its caller may have, and `check` gave a release only 1 s | A release has 4 s, like the probe's other calls. The test waits up to half of a probe's lease |

The third test's old assertion was no promise. `list` gives what one host holds, and the API says that a release has each host free a coflow when it hears. The test still fails if `check` leaves a probe to its lease.

The second led to [a wrong count](dropped-data-counts-as-control.md).

`a_compaction_neither_passes_the_cap_nor_takes_promised_room` failed once on a busy machine, and its message was not kept. 192 more runs passed, and then 1 of 1,200 failed on four crowded cores.
The test took its measure of free room after the release, so a late thread measured what the compaction had already freed. A sleep there fails it every time. It now measures before the release.
