# A lot with a lost flow could not move back to its receiver

**Found by** the tester of the record.

**How it showed.** The heir's drain never ended, though the receiver had all the other flows.

**Cause.** A complete coflow's receiver told the sum of a partial lot only while it was moving, so nothing showed it level.

**Fix.** It always tells it.

**Tests.** `lot_with_lost_flow_blocks_second_drain`.
