# A hung source had no deadline

**Found by** tests of the bytes that readers get. The documents admitted it.

**How it showed.** A coflow whose source was on a dead mount stayed `running` for as long as its owner waited.

**Cause.** Nothing timed an opening or a read.

**Fix.** Both end after the host timeout, as does a wait behind others that hang. An undecided coflow fails with `source_missing`. A repair gives `host_lost` and not `data_lost`, because the mount may return.
A pause of the daemon itself does not count towards the time, or every read in progress would seem hung at the wake.

**Cost.** A mount that hangs for longer than the host timeout, and then returns, now fails the coflows that it used to delay.

**Tests.** The scripts `hung_source_has_no_deadline.py` and `hung_reads_freeze_sender.py`, and `sources_behind_a_full_line_that_hangs_are_given_up_but_not_for_a_pause`.
