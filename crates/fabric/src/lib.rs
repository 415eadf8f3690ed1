//! A user-space network with rate-limited links and finite queues.
