# A takeover failed a coflow whose file was open, and never changed

**Found by** tests of the fixes to sources.

**How it showed.** The producer kept its finished file open. After the admitting host died, the batch stalled, and failed with `source_changed`. So it did after a restart or an upgrade of the sender.

**Cause.** [My fix](half-written-source-completes.md) waited for the writer whenever the sender could not rule out an earlier opening.

**Fix.** A sender that knows of no earlier opening takes a file with a writer once it has not changed for the host timeout. One that saw the file closed still waits for the writer.

**Cost.** Such a batch can wait for a host timeout, and a file that is still being appended to fails it. **Limit.** A writer that rests half-way for longer than that, while the sender also restarts, passes for one that has finished. So this rule was [replaced](restarted-sender-sends-half-written-source.md).

**Test.** The script `takeover_fails_unchanged_open_file.py`.
