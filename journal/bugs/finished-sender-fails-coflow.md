# A sender with no work left failed its coflow by dying

**Found by** tests of bytes and of verdicts. A sender died after its flows were saved, and a host timeout later the coflow failed with `host_lost`.

**Cause.** Only the sender's own report showed that it had finished. That is held back for a second, and a takeover or a reroute forgets it.

**Fix.** The steward asks a silent sender's receivers for the tally of its flows (`crew/deliveries.rs`): at once, after growing pauses, and before any blame.
It takes the tally for the sender's if all are saved, and either it is what the sender last reported, or no flow is from a second opening and the sender is no stand-in.
Keeping the old view across a reroute, or reporting at once, would each have mended one trigger of three.

A stand-in, or a source that was opened twice, [takes more](restarted-finished-sender-fails-coflow.md). A dead receiver is still awaited after a takeover, or when the steward
must ask for the summands again: nobody else has its digests, or its bytes. It is reported as trouble, and can be rerouted.

**Cost.** About five questions to each receiver of a silent sender. A receiver of 0.3.0 takes the question for a poll, and the sender is awaited as before.

**Tests.** `finished_sender_fails_coflow.py`, and `awaited.rs` in the protocol's tests.
