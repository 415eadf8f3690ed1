# `tagflow submit` followed a relative path's links on the wrong machine

**Found by** tests of the clients.

**How it showed.** A manifest named `current/part.bin`. The link led to `v1` on the caller's host and to `v2` on the sender, and the coflow completed with `v1`'s bytes. A late source behind a link that was then swapped never started.

**Cause.** To be rid of `..`, the command resolved the whole directory of each relative path.

**Fix.** It resolves only the manifest's own directory, and applies each `..` that does not follow a link. The rest goes to the sender as it is.

**Cost.** A relative path through a link that lies outside the sender's roots, or with `..` right after a link, is now refused as its absolute form is.

**Tests.** The script `relative_path_resolved_on_clients_machine.py`, and `links_in_a_relative_path_are_left_to_the_sender`.
