"""The check of two copies, moves, reads at any host and independent batches."""
