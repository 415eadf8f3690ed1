# On overlayfs, a rewrite during the first pass completed half done

**Found by** tests of the clients.

**How it showed.** A closed file of 256 MiB on overlayfs was submitted as `late`. A second run rewrote half of its last 2 MiB during the sender's pass, and kept it open. With no fault, the coflow completed with 1 MiB of each version.

**Cause.** The sender looked for a writer after a pass only if the file was quiet or had had one. A closed file on overlayfs is neither. On a file system that was not in its list, such as ZFS, it never looked.

**Fix.** Under [the new rule](append-hides-overwrite-of-open-file.md), every file that must be closed is looked at after its pass. A refused lease now means a writer everywhere but on NFS and SMB, which refuse one for other reasons.

**Cost.** Such a file is opened once more, and two leases are taken. NFS and SMB were not tried.

**Tests.** The scripts `overlay_source_is_sent_half_written.py` and `unknown_file_system_hides_writer.py`.
