# After 256 tokens, a new token passed for a revoked one

**Found by** the tester of membership.

**How it showed.** A host whose peers had all been replaced ignored its seed for good.

**Cause.** Once the list of tokens was full, any unknown token might have been revoked and dropped.

**Fix.** The chain keeps the IDs of up to 65,536 dropped tokens. A full list that has passed through a snapshot of 0.5.0 still has the old rule.

**Tests.** `new_token_passes_for_revoked.py`.
