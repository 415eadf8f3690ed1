# After a one-way cut had healed, a host's reports waited 13 s

**Found by** the soak, with seed 80003244. A new coflow had all its flows saved and no verdict. One receiver acknowledged the steward's messages, and sent none.

**Cause.** A host that hears its peers and gets no answers takes that for overload, and its tick grows to 16 s. So does the pause between its repeats, and all later messages wait
behind the one that was lost. A repeat may ride on an acknowledgement, but only after two ticks of silence, which took 32 s. The members' code, which was suspected, had no part in it.

**Fix.** Under strain, a third or later repeat rides on any acknowledgement.

**Cost.** Up to 32 bytes in those acknowledgements. Messages to a peer that sends nothing still wait for the next repeat.

**Tests.** `a_repeat_that_strain_has_put_off_rides_on_an_acknowledgement`.
