# A restarted receiver never took a stand-in's bytes

**Found by** the tester of batches.

**How it showed.** A receiver was down while a batch's sender was rerouted to other bytes. The status showed every flow saved, and the batch failed with `source_changed` after the host timeout.

**Cause.** The stand-in offers a saved flow once, and a receiver that is restarting can miss what the offer says. The verdict's comparison has senders offer again. A batch's proof only waited.

**Fix.** While the sums differ, the steward has those sources offered again, at doubling intervals. It uses the order for named flows, which 0.5.0 knows. The verdict's order would reopen the sender's other batches too.

**Test.** `hangs/restarted_receiver_never_takes_stand_ins_bytes.py`.
