# Saved batches that fitted were called `lost`

**Found by** a tester of batches.

**How it showed.** A receiver with a large and a small saved batch was rerouted to a host with a small quota. Both were `lost`, and later batches failed.

**Cause.** The transport gives credit to all of a coflow's waiting flows or to none. A saved batch is never dropped, so its offers stayed in the way.

**Fix.** One batch fails at a time. A lost one gives up its offers, whenever they are in the way, until it is next asked for.

**Tests.** `batch_that_fits_is_lost_at_full_heir`.
