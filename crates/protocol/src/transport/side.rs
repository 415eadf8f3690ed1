//! The two directions of a host's link.

/// The direction in which a host takes part in a coflow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Sends,
    Receives,
}
