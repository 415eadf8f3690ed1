//! The protocol and the link model on a seeded virtual clock and disk.
