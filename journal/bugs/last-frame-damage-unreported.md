# Damage in the journal's last frame rolled the host back with no word

**Found by** tests of the store. The documents already knew of it.

**How it showed.** A bit flipped in the last frame, and the next start logged nothing.

**Cause.** Only a frame that follows an unsound one proves damage. The last one passed for a torn write.

**Fix.** A last frame with a sound header and an unsound table is now logged, as either. A clean stop ends with a frame that holds nothing, so damage to the last real one is proved, and damage to that one costs nothing.
After a crash, damage to the last frame's header still cannot be told from a write that never began. No flow is lost by it.

**Tests.** `tests/faults/wrong/last_frame_damage_unreported.py`, and `after_a_clean_stop_any_copy_has_every_record_and_damage_is_told`.
