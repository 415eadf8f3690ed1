# Disks of the earliest releases, and what cannot be repaired

Two known issues came from facts that an early release never stored. Neither can be fixed, so each now has a safe default and a test of that.

## A disk that is swapped during the upgrade from 0.2.0

**The proof.** Such a coflow has a length and a CRC-32C for its flows, and no digest until its receiver has read them. Files of pages that each end in their own CRC all share one CRC. So a source that is unchanged and one that was rewritten
can leave every host with the same state, and to serve the first is to serve the second. [The bug's file](bugs/upgrade-loses-flow-with-source-intact.md) has the other evidence that was considered.

**What was wrong.** The answer was `data_lost`, which tells a client to give up, while the old disk most likely lay beside the host.

| Option | Outcome |
|---|---|
| Refuse to start on an empty disk while peers keep such a coflow | Not built. It stops all the host's new work for one old coflow, and needs a question to every keeper |
| Fetch the flow if its CRC and its file's times are the old ones, as 0.4.0 did | Removed. It inferred the bytes from their circumstances, needed every opening of every source to compute format 2's stamp, and never covered 0.1.0, tmpfs or a declared CRC |
| **Refuse the flow** | Chosen. A read answers `unavailable` and names the remedies, and nothing is fetched. The old disk then serves, and a release gives it up |

The price is that a flow which 0.4.0 would have fetched by its times now needs the old disk. A copy that is there but damaged still gives `data_lost`, since no other disk can help.

`upgrade_loses_flow_with_source_intact.py` gets `data_lost` from 0.4.0, and the refusal now.

## A journal that is lost before 0.3.0's segments are rewritten

**The proof.** 0.3.0 punched out the frames' headers, and its compactions listed nothing. The journal alone said whose those bytes were, and it is gone before any new code runs. Any guess could serve one tenant's bytes as another's. So `data_lost` is true.

**The default.** The bytes are kept, and are served again if the journal is found. `old_holes_hide_flows_at_upgrade.py` shows both.
The upgrade's gate left the rewrite out, so an operator could not tell when that window had closed. `handovers_left` now counts the segments, and `full_disk_stalls_rewrite_in_silence.py` fails under 0.4.0 for the lack of that.

## Checked-in disks

CI built three old releases for its scripts. Those that only need what 0.1.0 or 0.2.0 left behind now start from archives of 1 to 25 kB, so it builds two: 0.3.0, whose holes take hundreds of MB to make, and 0.4.0, for the black-box check.
The archive of 0.4.0 has a coflow in every state on two directories a host. A search of its journals found reroutes, pages of sums, readings, tallies and receipts, proofs and tombstones.
