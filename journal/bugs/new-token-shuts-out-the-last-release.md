# A new join token shuts out machines with 0.5.0 during a roll

**Found by** CI's roll from the real 0.5.0, which adds a host half-way.

**How it showed.** The new machine exited with "this is not a whole token".

**Cause.** Our own fix, which stores only a token's public key, took effect on each upgraded host at once. 0.5.0 cannot parse such a token, and it promises that the two releases work together.

**Fix.** `token create` asks the active hosts for their release, and makes a token of the old kind while one answers 0.5.0.

**Test.** `checks.copies OLD --roll-to NEW`, unchanged.

**Cost.** A round of questions for each token, which takes 2 s longer if a host is silent. A token that is made during the roll is on every disk, so the upgrade step replaces all tokens afterwards.
