# A paused host gives a replaced rack's old machines a quorum

**Found by** tests of the fix for replaced live hosts.

**How it showed.** Six hosts in three racks, one rack replaced while its old machines ran, and host 0 paused during the roll-out. After a cut, 12 of 12 coflows were complete on one side and cancelled on the other. 0.3.0 has it too.

**Cause.** The vigil took a host with the new list to be lost to the old machines' quorum. But a steward gathers the votes, and one with the old list reaches both that host and the old machines. Two quorums share two keepers, and in a rack both can be doubled.

**Fix.** `init` writes the hosts that are replaced together into `host.mates`, beside each key. A machine with mates waits for every host but those. A single replacement waits as before. The warning names up to 16 hosts.

**Not chosen.** Telling a joint replacement from the peers' answers: a mate that has ended its vigil, or has yet to start, does not show. A line in the key file: 0.3.0 would refuse it after a roll-back.

**Cost.** One dead host elsewhere holds up a rack's replacement. All three ways out were run on six hosts: starting it, replacing it and removing it.

**Still open.** Hosts that are replaced by separate runs of `init` have no mates, and give the same two verdicts, 12 of 12 (`paused_host_revives_hosts_replaced_in_turn.py`, expected to fail). By reading, so do machines that are installed without the file, as by the install command of 0.3.0's manual. The vigil could close that only if every single replacement waited for every dead host. The better design is for keepers to refuse a steward whose list has a replaced key.

**Test.** `tests/faults/wrong/paused_host_revives_replaced_rack.py`, which fails without the fix.
