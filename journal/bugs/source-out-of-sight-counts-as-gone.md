# A source that was only out of sight counted as gone

**Found by** a tester of [the first fix](unmounted-source-counts-as-gone.md), on real daemons.

**How it showed.** A flow's only copy was damaged, and its source was whole but away. Reads gave `data_lost`, and a drain let the sender go.

| Case | Cause |
|---|---|
| The sender was down during the call | A doubted opening was not noted, and a first one after a restart could be doubted |
| A disk came back over a source that was written in its absence | A cover was excused if coflows before and after had used it |
| A tmpfs covered a tmpfs, or one overlay replaced another | The two compared equal |
| The flow had moved | The opening was dated by the copy's ticket |

**Fix.** Every opening is noted, under its coflow's own ticket, and a note can only add doubt. A disk may have had any path below its point, unless another mount covered that path at every opening on it since the coflow's admission. That is recorded, and nothing else excuses.
A mount with no birth is known by its point's count of mounts, and an overlay by its upper layer too.

| Option | Why not |
|---|---|
| Doubt whenever a covered disk has had any source | A host with sources on its root disk would never give `data_lost` for a file deleted from another |
| Note each source's folder | A synced write for each coflow, and no bound |
| Know a tmpfs by its ID | After each reboot its sources would count as away, and they are gone |

**Cost.** `disks.json` lists the mounts below each disk, and is written again when those have changed. A deleted source gives `host_lost` if the disk above its own was used while that was unmounted, for its coflow or a later one, and was used for its own or an earlier one too.

**What it misses.** Overlays that differ only in their lower layers, and a tmpfs that is moved away and replaced.

**Test.** `sender_leaves_while_its_source_is_out_of_sight`. Its move comes at once, since a running sender's spans now end at their last ticket. Before that, the fault needed a move after a minute.
