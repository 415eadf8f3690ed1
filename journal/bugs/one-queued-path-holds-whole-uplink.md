# A queue to one receiver holds up the whole uplink

**Found by** the tester of field reports.

**How it showed.** With `tc` limiting one peer to 5 Mbit/s, a stage to another takes 4 to 5 s in place of 0.8.

**Cause.** The kernel counts unsent bytes by socket, and every peer's bursts take every socket. The sum is taken for one queue before the link, and holds all peers.

**Fix.** None yet. The rule for peers that lag does not help, since the hold comes before any choice of peer. A fix must find which peers' bursts leave at once, as by reading a socket's count before and after a send, and then hold and hand back credit by peer. We did not build that.

**Test.** The script `one_queued_path_holds_whole_uplink.py`, and `a_queue_in_the_machine_to_one_receiver_holds_up_no_other`. Both are expected to fail.
