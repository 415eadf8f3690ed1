# After a takeover, a receiver with a replaced version was not repaired

**Found by** `a_replaced_version_is_not_whole_and_is_repaired_with_no_reader`, once [slower repeats](../slow-hosts.md) let a takeover come ahead of the old steward's order to feed the receiver. It stayed `copying` for all of the 200 s that were watched.

**Cause.** The receiver had been told that the other holder was out of reach. A steward tells an unproven holder to ask again unless it is reading its disk, and took a report with no sum and no upkeep for that of one that reads.

**Fix.** A member of a complete coflow that has an unproven flow always reports its upkeep.

**Test.** The same.
