//! The checksummed segment log, with group commit and recovery.
