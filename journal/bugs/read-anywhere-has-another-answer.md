# A read anywhere did not get its holder's answer

**Found by** the testers of the record, batches, copies and the store.

**How it showed.** A sound flow's frame said `withdrawn`. `data_lost` went on after the source was put right. A read of saved batches waited for an unsaved one, and one of a lost flow stalled.

**Cause.** The steward refused or held a whole loan for one batch. A holder answered a loan from its sender's last word, and asked again only for its own readers.

**Fix.** Each flow of a loan has its own answer. A holder treats a borrower as a reader. A failed coflow's saved flows are lent too.

**Tests.** `error_frame_names_sound_flow`, `lost_batch_stays_lost_for_read_anywhere` and the `read_anywhere_*` scripts in `tests/faults/denials`. `read_anywhere_withholds_saved_batches`, `read_anywhere_of_lost_flow_stalls` and `read_anywhere_waits_for_holder_without_room`.
