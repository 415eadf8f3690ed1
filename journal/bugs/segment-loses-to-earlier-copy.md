# A reused segment lost to an earlier copy of itself

**Found by** the developer of the reuse of segments, who recorded it as a price.

**How it showed.** With a damaged header in the original and its backup listed beside it, the later flows could not be read.

**Cause.** The two were compared by how far their headers lead from the first.

**Fix.** An end mark that the journal leads to counts as well.

**Test.** `an_earlier_copy_does_not_hide_an_original_with_a_damaged_header`.
