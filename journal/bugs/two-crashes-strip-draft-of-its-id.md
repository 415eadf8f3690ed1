# Two quick crashes strip a draft's flows of their ID

**Found by** a tester who followed a lead on the path of a byte.

**How it showed.** A receiver crashed before an admission, and again just after its start. The flows outlasted their release, and were later listed under made-up IDs.

**Cause.** The first start indexed the frames, so no later one read their IDs. The control plane stored those only lazily.

**Fix.** The store writes each ID that only frames have into the start's first journal, as it did for a disk that returns. The second way, through `Boot`, is gone.

**Tests.** `two_crashes_strip_draft_of_its_id.py`, and `a_start_without_the_journal_keeps_each_version_and_finds_the_coflows_id`.
