# A late mount beside a new disk ends a drain

**Found by** the tester of the operator's tools. 0.5.0 has it too.

**How it showed.** After `drain --move --wait` a host got a second disk, and its first was mounted late. It took new flows, also after another restart.

**Cause.** A merge dropped the returning journal's drain and move.

**Fix.** A merge keeps both, unless an operator has cancelled the drain in this boot. While a disk is missing, a host whose seat is retiring drains too, which covers any `drain --wait` that has returned.

**Cost.** A cancellation leaves no record. So a drain that was cancelled while its disk was away comes back if the daemon restarts before that disk is merged.

**Tests.** `late_disk_ends_drain.py`, `records_of_no_cluster_gain_all_and_others_a_drain`.

**A drain without `--wait`** is on record only on the disks, so the host took flows until its disk was back. A host with no records at hand now [stays silent](late-disks-of-a-quorum.md): `plain_drain_lapses_while_its_disk_is_away.py`.

**Left.** It still takes flows if it starts on a disk that has older records and missed the drain: `plain_drain_lapses_on_older_disk.py`. It has not been told that it may stop, and cannot be meanwhile.
