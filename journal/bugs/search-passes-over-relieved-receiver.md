# `data_lost` while a restored receiver asked to be listed again

**Found by** the soak, in seed 5076000719. It needs no lost quorum.

**How it showed.** A receiver had handed its lot over, and came back from a backup with it. The other holders had lost the flows, and the sources had changed. A read gave `data_lost`, and 16 ms later the receiver served that lot.

**Cause.** A search asks the places that the record lists. A relieved receiver that finds flows does not answer its share, and asks to be listed, which takes a write. The search ended during that write.

**Fix.** A search waits for a relieved receiver that runs and has not answered its share, and gives `unavailable` if that lasts.

**What it misses.** A dropped copy that a backup brings back is no member, so nobody knows to wait for it. Nor does a search wait for a relieved receiver that is down. Both said that they had deleted the flows, and are read again once they have asked.

**Test.** `no_flow_is_called_lost_while_a_relieved_receiver_asks_to_be_listed_again`.
