# A busy sender never blamed a cut link

**Found by** tests of the core. A coflow with a flow across a cut link stayed open for as long as that sender delivered later batches to others.

**Cause.** The sender skipped its look at silent receivers if it had delivered anything, to anyone, since the last look.

**Fix.** The shortcut is gone.

**Cost.** One walk over a coflow's undelivered flows every half host timeout.

**Test.** `busy_sender_never_blames_cut_link.py`.
