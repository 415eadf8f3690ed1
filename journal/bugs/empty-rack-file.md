# An empty rack file put both copies in one rack

**Found by** the tester of field conditions.

**How it showed.** A host restarted while its `rack_file` was empty, and became a rack of its own. Second copies went to its real rack, with no `at_risk`.

**Cause.** `Join::rack` took an empty file for no rack.

**Fix.** It refuses the file, at a start and at a reload. So such a host stays down until the file is filled.

**Test.** `empty_rack_file_puts_both_copies_in_one_rack.py`.
