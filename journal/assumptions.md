# What the code assumes of the kernel and its libraries

Each was read in the Linux 6.1.172 source, the Linux man-pages 6.03, or the source of the crate
version in `Cargo.lock`. Runs were on Linux 7.3, on ext4 and tmpfs. XFS, Btrfs and physical network
cards were not run.

## Sockets

| Assumption | Where it was checked | What follows |
|---|---|---|
| One segmented send carries at most an IP packet | `__ip_append_data` | Batches are cut at 65,000 bytes, and at `quinn-udp`'s count of segments. |
| A segment over the MTU is refused | `udp_send_skb` gives `EMSGSIZE`; run in namespaces with MTUs of 1500 and 1280 | The sender lowers that peer's size at once. Kernels that give `EINVAL` get single sends, which then give `EMSGSIZE`; no such kernel was run. |
| A path that cannot segment says so | `udp_send_skb` gives `EIO` without checksum offload, or under IPsec | The batch goes singly, and offload is turned off. Not run. |
| `quinn-udp` reports send errors | Only `try_send` does. `send` returns `Ok` for all but `WouldBlock` | Only `try_send` is used. |
| The kernel learns the path's MTU | **False here:** `quinn-udp` sets `IP_PMTUDISC_PROBE` | The daemon finds it from what arrives ([sealing.md](sealing.md)). |
| A socket gets the buffer that it asks for | **False:** `sock_setsockopt` caps it at `rmem_max` in silence, and reports twice the result (socket(7)) | It is read back and halved, and caps credit. |
| `ppoll` wakes on time | `select_estimate_accuracy` adds the thread's timer slack, or a small share of a long timeout | The engine sets its slack to 1 ns. |
| An ordinary user can have real-time priority | `user_check_sched_setscheduler` needs `RLIMIT_RTPRIO` of 1 | The systemd unit sets it, and a refusal is reported. That 6.12 honours a short time slice was not read; its effect was measured on 7.3. |

## Sources

| Assumption | Where it was checked | What follows |
|---|---|---|
| `RESOLVE_BENEATH` keeps a walk under its root | openat2(2); tested with `..` and links | Absolute links are refused even if they lead back inside. A race on `..` gives `EAGAIN`, which is retried and fails no coflow. |
| `RWF_NOWAIT` never touches the disk | **False.** readv(2) says that it returns instantly, but `filemap_get_pages` starts readahead first | A file is left to the lanes after its first miss. That one read can still block the engine on a saturated disk. |
| Every file system takes `RWF_NOWAIT` | **False:** ext4, XFS and Btrfs set `FMODE_NOWAIT`; tmpfs, and overlayfs in 6.1, do not | tmpfs is known by its type, and others are probed. |
| `RWF_NOWAIT` returns 0 only at the end | **False** on 5.9 and 5.10 (readv(2), BUGS) | Any short count is a miss, never an end of file. |
| A write moves the modification time before any byte | `ext4_write_checks` and `xfs_file_write_checks` | Checking after a read covers that read. A write that was under way at admission, or one through a dirty memory map, is not seen by that: [content.md](content.md) has what does see it. |

## The store

| Assumption | Where it was checked | What follows |
|---|---|---|
| `fdatasync` also saves a file's new length | fsync(2) | Segments need no `fsync`. |
| It also saves the file's name | **False** (fsync(2)) | The directory is synced after a file is made, and its parent after it is. |
| A failed sync can be repeated | **False:** the error is reported once (`Documentation/filesystems/vfs.rst`) | No sync is retried. The host boots again from the disk. |
| `POSIX_FADV_DONTNEED` drops what was written | Only whole, clean pages (posix_fadvise(2)) | It is called after the sync. |
| A file system without `O_DIRECT` refuses the open | `do_dentry_open` gives `EINVAL` | The store then uses the page cache, and says so. |
| 4,096 bytes is enough alignment for `O_DIRECT` | open(2): the device's logical block size | A device with larger blocks needs `storage.direct_io = false`. Not run. |

Checking these found one bug. The store makes its directory with mode 700 and syncs the parent, but
the engine had come to make it first, in order to resolve its path, and did neither. So a new host's
directory was open to listing, and a power cut could have lost its name. The engine now resolves
the path without creating it.

## Libraries

| Assumption | Where it was checked |
|---|---|
| After a forged handshake message, `snow` still accepts the real one | `HandshakeState::read_message` restores a checkpoint; a property test alters handshakes. |
| `aws-lc-rs` and `snow` compute the same X25519 | A test in `seal/curve.rs`. |
| A failed `open_separate_gather` leaves its output alone | **False**, by its documentation. It writes only past the bytes that a batch has accepted. |
