# Copies were not where the manual said

**Found by** the tester of copies.

**How it showed.** A coflow completed with both copies in one rack, after its receiver had changed racks. An open coflow's single copy went to its only sender. A lot with a lost flow could be moved only seven times.

**Cause.** Racks were compared only when a copy was placed. The hand-over had its own choice of host. Hosts that had left counted against a lot's eight copies.

**Fix.** The verdict compares racks, and a copy in the wrong one is replaced. Both kinds of move choose alike. Only holders that answer count against the eight.

**Tests.** `two_copies_complete_in_one_rack`, `handed_over_copy_goes_to_only_sender` and `lot_with_lost_flow_blocks_eighth_leave`.
