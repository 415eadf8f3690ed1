# A copy that a stand-in's smaller one had replaced stayed charged

**Found by** tests of the core. A complete coflow of 1 MiB was charged 20 MiB, and the next one got `over_quota`.

**Cause.** Room was given back only by a receiver that had lost flows to another host.

**Fix.** One that has had a stand-in gives back what its flows do not take, once they are all saved. Any sooner, another coflow could take the room of a copy that is about to be replaced.

**Test.** `a_stand_ins_smaller_flow_gives_back_the_rest_of_the_room`.
