# A damaged header passed for a torn write

**Found by** reading.

**How it showed.** In the store's tests, one flipped bit in the header of a frame that no journal had yet cost that frame, and all later ones of its segment.

**Cause.** A start goes from one header to the next, and stops at the first that is unsound.

**Fix.** It first tries each of the header's 384 bits. Its CRC-32C allows only one such repair, and the table and the pieces still need their own checksums.

**Left.** A header that is wiped says nothing of where the next one is. To search for that would let a flow's bytes pass for a frame, since a fresh segment has no salt.
To refuse the disk would stop a host after an ordinary power cut, which can leave the same bytes. The flows are fetched again, as after any damage.

**Tests.** `a_flipped_bit_in_a_header_does_not_pass_for_a_torn_write`. `nor_does_a_wiped_header_cost_the_frames_after_it` is expected to fail.
