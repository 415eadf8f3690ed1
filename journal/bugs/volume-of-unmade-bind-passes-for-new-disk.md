# A container's volume of an unmade bind passed for a new disk

**Found by** reading.

**How it showed.** A volume's source was a bind mount within one file system, and was not made. The daemon wrote to the empty directory beneath, and the flows on the real one gave `data_lost`.

**Cause.** The daemon told a bare mount point by the volume's path in its file system, and this one differs in no way that a new disk's may not.

**Fix.** A volume is *blind* if no mount of its whole file system is in sight. With several volumes, each directory remembers the blind ones, and one that is known and empty counts as missing until `tagflow disk add`.

**Rejected.** To wait only if the volume's path in its file system has changed. An unmade bind of `/disk/data` at `/data` shows the same path.

**Cost.** A container's replaced disk needs that command. One with a single volume takes an empty one as before, since nothing is left to run the command on.

**Test.** `volume_of_unmade_bind_passes_for_new_disk.py`.
