# Only a fresh clearance deletes a saved flow

## The problem

Case 2:38 of the search for lost state deleted a complete coflow's last copy. A trace of the holdings showed why:

1. A reroute gave the receiver's lot to a stand-in. The record said that the receiver was *relieved*, and it deleted its flows.
2. The keepers went back to before that. The stand-in's copy was listed again and fed the receiver. The gate then let the stand-in delete it, rightly.
3. The first steward had outlived the loss. Its record was of a later generation, and took the place of the restored one.
4. That record still said that the receiver was relieved, so it deleted its flows again.

We had guessed that the stand-in was at fault. But the gate was right both times. The bug was that its clearance, once recorded, stood for ever as an order to delete. That needs no lost quorum:

| Case | What happened |
|---|---|
| A relieved receiver returns with an old disk, and the stand-in has lost its own | It deleted the last copy |
| A late disk brings it the flows | It would not serve them, and could leave with them |
| A late disk brings a rerouted receiver the former copies that it was once told to delete | It deleted them, though they were the last |
| The keepers take seconds to choose a clearance, and its witness dies meanwhile | The last copy was deleted |
| A record that has gone back gives a forgotten copy's ticket to another | The forgotten one was deleted with no witness |

## The rule

**The record says where flows are expected, and never that they may go.** A host deletes saved flows only on `Cleared`. The steward whose gate heard the witnesses sends that once, if the write is chosen within the lists' shelf life. The host takes it only from the steward that last briefed it.

On any other word, a host that has a whole copy in any state asks for its share again. A copy is then listed as retired, as it already was, and a receiver's relief is taken back. Both go through the gate anew. One that cannot be listed stays until the release. The word to delete former copies also counts only for those that the host has then.

| Option | Why not |
|---|---|
| Keep the later record from returning | It mends one of the six cases |
| Have a relieved receiver keep its flows on the shelf | Nothing would look for them there, so a read would still give `data_lost` |
| Date the relief, and obey it for a while | It compares two hosts' clocks |

**Wrong guess.** At first every request for a share named a flow. Seed 1,000,700,098 of the soak had such a request cross the host's clearance, so its lot was fetched again. A host now names one only once it has been told that the record lacks it.

**Cost.** A host that misses the word, or restarts just then, costs two more writes and one more read-back. The shelf life doubles each time that it is missed, up to 16 times the link's patience.

**Tests.** The walk's steps `Revert` and `Bring`, `walk/leftovers.rs` and `a_record_that_goes_back_and_forth_deletes_no_last_copy`.

## A deletion that was none

`verdict_drops_former_copy_for_silent_stand_in` began to fail, 48 times of 48, once a fetch from a sender that had left was refused at once. We took that for a lost copy, and undid the refusal.
The script was wrong. It read the flow 1 s after the verdict, and then waited 15 s for the former receiver to free its copy. A trace of reads and stored bytes showed the order:

| Seconds after the verdict | Another host serves the flow | The former receiver frees its copy |
|---|---|---|
| With the refusal | 2.9 | 3.6 |
| Without | 22.5, after a read that waited 20 s | 23.9 |

So the gate held in both, and the script had passed only because the deletion came after its 15 s. It now waits 40 s, and reads afterwards. The refusal is back.
