//! The public client API: its JSON types and a client.
