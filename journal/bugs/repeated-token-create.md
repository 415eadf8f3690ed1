# One `token create` made several tokens

**Found by** the tester of tokens.

**How it showed.** While the root had no quorum the command repeated its call, and each try later took effect.

**Cause.** Each call drew a new secret.

**Fix.** All tries send one `Idempotency-Key`, and the daemon derives the secret from that and a key in its memory. A restart between two tries can still leave a second token, whose secret nobody has.

**Tests.** `repeated_token_create_makes_many_tokens.py`.
