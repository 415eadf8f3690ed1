# A restart charged saved batches twice

**Found by** tests of the verdicts. After one `kill -9` of a receiver, 61 MB were charged as 121 MB, and the next batch failed the coflow.

**Cause.** A coflow's charge was one maximum, of its declared and its offered bytes, and a flag said whether to add the next batch on top. One maximum
cannot tell whose bytes are whose, so the charge depended on whether a flow or its batch came first. Either value of the flag broke some case.

**Fix.** The charge is now a sum (`member/reserves.rs`): the declared bytes of unfinished batches, and the offered bytes that those do not cover. The
transport tells the member each offered flow's length, and flows that come before their batch are matched up when it does.

**What failed.** Counting only saved flows needed no word from the transport, but left an undeclared flow in transit on its neighbour's reservation. Releasing
a batch's spare room once all its flows were offered would have made a restart reserve it again.

**Cost.** About 40 bytes for each entry of an unfinished, declared batch, and a search among a batch's entries for each offered and each saved flow.

**Tests.** `restart_charges_saved_batches_twice.py`, and `the_same_batches_have_the_same_charge_across_a_restart`.
