# `init --replace` dropped the former key in silence

**Found by** tests of the operator's tools.

**How it showed.** The old key had mode 644, as after a checkout. The new key file had no `former` line, and early work on the new machine failed with `host_lost`.

**Cause.** Any error in loading the old key, the check of its mode included, was taken for a lost key.

**Fix.** The old key is read at any mode. If it really is lost, `init` says so, and what to do. The same tests showed that `link.bind` stayed at the old address. It now moves as `api.listen` does, or `init` warns.

**Test.** The script `replace_drops_former_key_in_silence.py`.
