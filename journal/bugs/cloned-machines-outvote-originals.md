# Clones of whole machines outvoted their paused originals

**Found by** the developer who fixed this for cloned volumes.

**How it showed.** Two machines of three were paused, and cloned to new addresses with their `witness` files. A coflow was cancelled beside the clones, and completed at the originals.

**Cause.** Any `witness` file was taken to show that the same machine had been renumbered.

**Fix.** Only one that was written in the same directory since the machine booted shows that.

**Cost.** A quorum that reboots into new addresses at once needs `restore accept` on each, and so does a lone host. A clone of a machine's memory is still not noticed: its daemon runs on in the very state of the original, so no rule could refuse one and not the other. `a_clone_of_a_keepers_memory_gives_no_second_verdict` shows the second verdict.

**Tests.** `cloned_machines_outvote_paused_originals.py`.
