# Restored keepers had a running host delete the only copy

**Found by** the tester of the operator's tools.

**How it showed.** A lot was moved, and all its keepers were then restored from older backups. The new holder deleted its flows.

**Cause.** A copy that the record did not list was taken for dropped.

**Fix.** A holder names one of its flows when it asks for its share. A copy that the record lacks is then listed as retired, and goes only through the gate.

**Tests.** `restored_keepers_delete_moved_copy`.
