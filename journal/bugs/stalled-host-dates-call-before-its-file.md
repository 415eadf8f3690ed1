# A busy host dated a call before its file was written

**Found by** the tester who recorded clients' requests.

**How it showed.** With a throttled steward and a paused sender, 9 of 3,162 untouched files gave `source_changed`.

**Cause.** The control thread read the time once for a pass, and then took calls that had come since. A stall between its readings of two clocks also shifted one against the other.

**Fix.** Each call gets the time at which it is taken, and two clocks are read again if a millisecond passed between them.

**Test.** `bytes/stalled_host_dates_call_before_its_file.py`.
