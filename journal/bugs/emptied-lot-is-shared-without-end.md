# A steward and a holder exchanged messages without end

**Found by** the walk of four steps.

**How it showed.** An open coflow's receiver left, the host that took its flows began to leave with a missing disk, and the owner rerouted the receiver. The walk never ended, and took 13 GB.

**Cause.** The reroute emptied the lot. The leaving holder then had all of its no flows, so a copy was placed for it. The steward took "has been given no parts" for "has had no share", and answered each report with another share.

**Fix.** Whether a copy has had a share is recorded, and a holder with no flows is no donor. The walk fails after 300,000 packets.

**Tests.** `a_lot_that_a_reroute_has_emptied_is_not_handed_over`.
