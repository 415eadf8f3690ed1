# One slow `open` froze the sender

**Found by** tests modelled on field reports.

**How it showed.** An on-access scanner held one source's opening for 20 s. The sender's API gave no answer, and another coflow failed with `host_lost`.

**Cause.** Small sources were opened on the thread that holds the control plane. No flag keeps `open` from waiting for a scanner.

**Fix.** [That shortcut is gone](reused-device-number-mixes-versions.md). Workers open files too, to read them, and a scanner that held those openings took every worker. So [one worker always stays out of the sources](hung-source-disk-stops-other-sends.md).

**Tests.** The scripts `slow_open_freezes_sender.py` and `hung_reads_freeze_sender.py`.
