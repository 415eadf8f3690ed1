# Segments that were moved without their journal were deleted

**Found by** tests of the store's fixes.

**How it showed.** A host was stopped under 0.3.0, started with this release on an empty disk, and then given the old segments. Their flows gave `data_lost`, and their bytes were deleted.

**Cause.** 0.3.0 leaves no journal to move. The new disk's was sound, so the start took the segments for leftovers of its own removals.

**Fix.** A start [doubts its journal](damaged-journal-deletes-flows.md) if it finds an unknown segment whose number the present life cannot have given.

**Cost.** A crash that undoes the removal of an earlier life's segment can bring its flows back as spares.

**Left.** What 0.3.0 punched or compacted is kept, and is read only if the journal is copied too, as are a lone host's records. The manual now has that step for 0.3.0.

**Test.** `upgrade_with_move_deletes_flows.py`.
