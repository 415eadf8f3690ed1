//! Admission, verdicts, liveness and recovery.

/// Limits and deadlines.
#[derive(Clone, Debug, Default)]
pub struct Config {}
