# Another program's unwritten bytes failed sound sources

**Found by** two testers of the sentinel, before its release.

**How it showed.** With 30 s of another program's bytes to write and a host timeout of 10 s, a pause of 3 s failed 40 synced sources, and a later `final` one. A late source with a hole needed no pause. A paused sentinel did the same.

**Cause.** The sentinel's `syncfs` waits for all dirty pages. Each opening kept a thread and a visit to the disk meanwhile, and so counted as hung.

**Fix.** The proof is the same, but the wait keeps neither, and lasts while the device writes. Those sources now complete after the 30 s, and the `final` one at once. The testers wanted all of them within seconds, but no other call hears of a whole file system's failures. Btrfs and overlays name no device, so their wait still ends at the host timeout.

**Tests.** `hangs/late_opening_waits_for_others_dirty_pages`, `hangs/paused_sentinel_stalls_other_sources`.
