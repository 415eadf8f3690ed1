# A takeover made an awaited call a missed one

**Found by** the tester of the clients.

**How it showed.** The owner's daemon restarted, and a sound `Exchange` failed with `source_changed`, whose message advised the `await_senders` that it had.

**Cause.** The steward had stored a batch and died before its sender heard. A later term knew of no unanswered call, so the sender gave the proofs for a missed one, which a busy directory fails. That term also answered a repeat without the sender.

**Fix.** With `await_senders`, every term holds a repeat for its senders until the call is 15 s old, and says so in the call's date. A sender that has run since before the call, and has yet to check it, then knows it to be unanswered. It refuses only on a sign of a change.
To name the call in the share as unanswered would have been simpler, but a sender with 0.5.0 or an empty disk would then take later bytes for one that was answered.

**Cost.** Such a repeat can wait up to 15 s for a sender that has died since it checked.

**Left.** A file that can hide a writer, as on an overlay, still fails when its steward changes during the call.

**Tests.** `exchange_fails_as_owners_daemon_restarts.py` and `a_later_steward_awaits_the_sender_of_a_young_call_and_says_so`.
