# A holder's hung disk blocked reads of the second copy

**Found by** a tester of hangs.

**How it showed.** A read with `anywhere` got no answer while the first holder's disk hung.

**Cause.** The next holder is asked only for what the last one gives back, and a holder kept every flow that it had on offer.

**Fix.** A holder that has delivered nothing for 2 s gives back the flows whose reads have stalled, and keeps its offers in case they end. A repair goes on in the same way. If no other has the flow, the read gives the disk's fault after the host timeout.

**Tests.** `hung_holder_blocks_read_of_second_copy`.
