# Files with declared CRCs hid an open file behind them

**Found by** tests of the sources. Only its name survived, so the script is a new one, from reading the code.

**How it showed.** A call named 150 closed files with their CRCs, each of which took 30 ms to open, and then a file that stayed open. The call was answered before the sender reached that file, which then waited for its writer and failed the coflow.

**Cause.** A sender [holds a call](append-hides-overwrite-of-open-file.md) each time it gets through a source that might have needed it. One with a CRC never does, so those took their turns first and told the steward nothing.

The script's control, with no CRCs, failed too. A source pauses after a slow opening and goes to the back, so none ended until all had been opened.

**Fix.** The sources that a call may wait for have a line of their own, ahead of checks and of those with a CRC. So their digests do not share turns with those either. Each may pause three times before it goes to the back.

**Wrong guess.** That the sender only had to report its progress through the others too. They are read in turns, so none may end for a long time.

**Cost.** A coflow's checks, late sources and sources with a CRC wait while its calls' other sources are opened. Many sources that each have more than three slow files can still [hide an open one](sources-of-many-slow-files-hide-open-file.md), which then waits for its writer.

**Tests.** The scripts `declared_crcs_hide_open_file.py` and `slow_openings_hide_open_file.py`.
