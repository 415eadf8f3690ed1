# An `Exchange` that was opened with its counts swapped gave too few pieces

**Found by** the tester of the fixes to the clients.

**How it showed.** A shuffle of 4 maps and 2 partitions was opened as 2 and 4, and `read` gave two pieces.

**Cause.** A status has only the count of flows, so only the product was compared.

**Fix.** Before its first read, each copy asks for a flow of the batch after its last map, which must not exist. Too many maps fail the read itself. With the product, that fixes both counts.

**Cost.** One more call for each copy that reads.

**Test.** `exchange_opened_with_swapped_counts_drops_rows`.
