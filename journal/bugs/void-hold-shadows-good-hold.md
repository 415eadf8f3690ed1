# A hold with the wrong key hid the right one

**Found by** the tester of the clients' record.

**How it showed.** A process took a hold with the wrong key, and again with the right one. That answered `held: true`, and the lease deleted the coflow.

**Cause.** A hold with a known number was taken for a repeat, whoever its caller.

**Fix.** A caller who may not read gets no hold, and a hold that differs replaces the earlier one.

**Tests.** `void_hold_shadows_good_hold.py`.
