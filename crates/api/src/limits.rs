//! The sizes past which the HTTP server refuses a call.

/// The largest request body.
pub const BODY_BYTES: usize = 64 << 20;

/// The most flows in one read call.
pub const READ_FLOWS: u64 = 1 << 20;

/// The longest that one status call waits for a verdict. Longer waits are cut to this.
pub const WAIT_MS: u64 = 600_000;

/// The most coflows listed from each of a host's queues.
pub const QUEUE_ENTRIES: usize = 1_000;

/// The most coflows in one page of a host's list.
pub const LISTED_COFLOWS: usize = 1_000;

/// The most coflows that one search of the fleet finds.
pub const FOUND_COFLOWS: usize = 10_000;

/// The longest label.
pub const LABEL_BYTES: usize = 200;

/// The partitions that one receiver of a shuffle may get.
pub const RECEIVER_PARTITIONS: u32 = 1 << 16;
