# Roots, users and checksums

Three guards each trusted something that had been true once, or in the usual place.

## A root's link

It was resolved at the start, and its name stayed valid. Once it was repointed, a job's path gave the former directory's file. To follow it at each opening was not built:
whoever can rename one of root's links into place could then move the root of a running daemon, and the daemon's own files would have to be found again. So a path through the link is
refused while that leads elsewhere. Only roots with links pay for the look, and only at an opening that may wait: the others have pinned their file.

## The overflow user

A user namespace shows every unmapped user as 65534. A daemon with that ID took strangers for itself, and their links for an operator's. The ID now names nobody unless the map covers all users.
That also shuts out the daemon's own user there. To tell it apart by the peer's process would race with the reuse of process IDs.

## Checksums in the clients

A bit that was flipped between the daemon and a client reached the application. Clients now carry a CRC-32C over all parts of a read, and withhold the last bytes if it differs.
A read from an offset lacks the bytes before it, so the daemon joins their checksum from its extents' and reads at most the one that is cut. No checksum covers a flow's name in a frame, so names are compared with the request.

Python has no CRC-32C, and the package is used from a checkout with no dependencies. A table takes a step of the interpreter for each byte. Folding long integers by a multiple of the polynomial with six terms
gave 110 MB/s on pieces of 1 MiB, 49 on 8 kB and 17 on 1 kB, in one run on a busy machine. That is too slow to spend on a Unix socket, where the kernel copies what the daemon has just checked, so Python checks only over TCP.
A native library would lift that. Spark's plugin speaks only to a Unix socket, and checks its packs by their own frames, so it is unchanged.

A request that is changed on its way can still name another flow of one read. Only TLS covers that.
