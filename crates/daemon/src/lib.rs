//! The per-host daemon: drives the protocol with real sockets and disks.
