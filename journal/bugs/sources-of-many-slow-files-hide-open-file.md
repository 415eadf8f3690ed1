# Many sources of several slow files hid an open file

**Found by** work on [the fix for single files](declared-crcs-hide-open-file.md), as its limit. A later test showed it.

**How it shows.** A call names 40 flows of five closed files, each of which takes 30 ms to open, and then a file that stays open. That one waits for its writer, and fails the coflow with `source_changed`. With each of the 200 files as a flow, it completes.

**Cause,** by reading. A source goes to the back of the line after three pauses, so none ends until all have begun. The call is answered meanwhile.

**Still open.** No fix was tried.

**Test.** `sources_of_many_slow_files_hide_open_file.py`.

**Since then** a file is [sent only on proof](../proved-sources.md), which says what became of this.
