# A pause of 6 s loses a saved batch

**Found by** a record of clients' requests.

**How it showed.** A receiver lost a flow whose source had changed in another receiver's part, while that one was paused. The batch became `lost`, and a seal after all hosts were back failed the coflow.

**Cause.** A proof that lacked a host's word replaced the denial's cause, but the denial still counted as a loss. A search tells a silent host from a lost one, and the proof did not. A lost batch was then asked for again only once in a host timeout.

**Fix.** The steward says whether the host has been silent for the host timeout. Until then only readers are refused. A batch that is lost with `host_lost` is asked for again every few seconds, since its cause can end at any time.

**Cost.** One request every 4 s from each receiver with such a batch. A seal within those seconds of a lost host's return still finds the old loss.

**Test.** `brief_pause_loses_repairable_batch`.
