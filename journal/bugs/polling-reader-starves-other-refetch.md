# A polling reader restarted another receiver's refetch

**Found by** following up earlier suspicions. One reader asked each second for a flow that had changed, and another host's flow was sent 15 times without ending.

**Cause.** Each request reopened the source, and a doubted flow was stamped with the number of its opening, so the other flow began again from 0.

**Fix.** A doubted flow whose digest the sender has is stamped with 63 bits of that, so the same bytes go on where they were. The receiver's sum still proves them.

**Cost.** None new. Each reopening still pauses the source's other flows while it is read for digests.

**Test.** `polling_reader_starves_other_refetch.py`.
