# Bytes that a holder had passed on failed a coflow with `source_changed`

**Found by** the tester of the engines.

**How it showed.** With two copies, two hosts that were lost a second apart failed an `Exchange`, and a healthy stand-in was blamed. 0.5.0 did not do that.

**Cause.** Our own fix had holders send a new receiver the flows of silent senders. The receiver took such a holder for the sender. If that host then became the stand-in, its other bytes looked like a change of its source. A holder's offers also went on after the sender's reroute, and raced the stand-in's.

**Fix.** A stand-in's opening is never a first one, so bytes with a first stamp never count against it, whoever sent them. Every reroute stops the holders' offers, and a flow is not passed on while its stand-in has yet to open it.

**A second way.** The tester of the clients got the same error with hosts that were paused in turn. The receiver's copy had a later opening's stamp, and named the stand-in as its sender.
By reading, a holder's offer of the same bytes renames a copy's sender. Four scripted orders and a random search on the simulated hosts did not show that, so it is unproved.
The name no longer counts: any unread copy of a flow that has had another sender gives way. The log's sum keeps a stand-in to one version.

**Not taken.** Barring first stamps from such a flow would be simpler. But a handed-over copy has the stand-in's bytes under one too.

**Tests.** `exchange_with_two_copies_refuses_rewritten_map` (which showed it in one run of six), `exchange_with_two_copies_fails_on_second_loss`, `a_stand_ins_bytes_replace_those_that_a_holder_has_passed_on`.
