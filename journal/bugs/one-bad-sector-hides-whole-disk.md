# One bad sector hid a whole disk from `--give-up`

**Found by** the tester of the operator's tools.

**How it showed.** A segment of one block got a bad sector. After a restart the whole disk was out of use. `disk remove --give-up` moved nothing, and 100 sound flows gave `data_lost`.

**Cause.** A file of which nothing can be read may have confirmed frames that the journal lacks, so its disk counts as missing. That was applied even to a file that the journal knew to its end. And a removal gave a missing disk up without looking at it, so it also passed over a sound disk that had been mounted since the last mend.

**Fix.** A segment that the journal knows whole need not be read at a start. Before a missing disk is given up, one more mend takes it up without the segments and journal files that cannot be read. That mend writes no journal there, so those files stay.

To take every such error for a bad sector would have been shorter. But a start would then free frames that a loose cable had hidden.

**Cost.** A removal with `--give-up` waits for one mend, or until that is seen to hang.

**Tests.** `an_unreadable_segment_that_the_journal_knows_whole_costs_only_its_own_flows`, `a_missing_disk_is_read_as_far_as_it_can_be_before_it_is_given_up`, and the script `one_bad_sector_hides_whole_disk_from_give_up.py`.
