# A holder whose only disk hung counted as a whole copy

**Found by** the tester of copies.

**How it showed.** The status had no `at_risk`, so the other holder was destroyed, and the flow was lost.

**Cause.** A report counted flows by the index, and said nothing of the disk.

**Fix.** A report says if no disk works. That holder is `blocked`, is no witness, and is replaced in a coflow with two copies.

**Tests.** `hung_holder_counts_as_whole_copy`, and `a_holder_with_no_working_disk_is_not_whole_and_is_replaced`.
