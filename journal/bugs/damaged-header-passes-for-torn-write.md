# A damaged header passed for a torn write

**Found by** reading.

**How it showed.** In the store's tests, one flipped bit in the header of a frame that no journal had yet cost that frame, and all later ones of its segment.

**Cause.** A start goes from one header to the next, and stops at the first that is unsound.

**Fix.** It first tries each of the header's 384 bits. Its CRC-32C allows only one such repair, and the table and the pieces still need their own checksums.

Past a header that is wiped, it searches each later block for one of the same stream.

**Wrong guess.** We first held that any search would let a flow's bytes pass for a frame, since a fresh segment has no salt. But since 0.5.0 each start numbers its segments from 46 random bits, and every header has that number. Lower numbers, as earlier releases gave, are not searched.

**Cost.** A start reads the rest of a segment after a torn header. The number is a weaker secret than a salt, since an error about a damaged disk can name a segment. A tenant who has seen one could imitate frames of that start, which count only if the header before them is then lost. Frames of another tenant's coflow would need its ticket too.

**Left.** The frame whose header is wiped is fetched again, as after any damage. If a reused file's lead is wiped, its salt is gone, and so are the frames that no journal has.

**Tests.** `a_flipped_bit_in_a_header_does_not_pass_for_a_torn_write`, `a_wiped_header_costs_no_frame_after_it` and `a_flows_bytes_pass_for_no_frame_behind_a_lost_header_if_the_number_can_be_guessed`.

**Since 0.7.0** an empty file's name has each reused segment's salt, and segments with low numbers are rewritten after the upgrade. To take the salt from the second block was rejected, since in a fresh segment a tenant wrote that. A reused segment costs one more inode, which its first sync of the directory covers.

[A later change](../lost-headers.md) finds the frame whose header is wiped, and goes on past it in a segment with a low number.
