# `tagflow read -o /dev/stdout` wrote nothing, and replaced the link

**Found by** tests of the clients. We also saw `-o` turn a file of mode 600 into 644, and read that `--into` did not sync a new directory's parent.

**How it showed.** With standard output in a file that had no name, the command exited with 0, wrote nothing there, and renamed its staged file over the link.

**Cause.** The command staged whatever was a regular file, and where it could not resolve the path, took the link's own name. A link to a file that did not exist yet was replaced too.

**Fix.** `Destination` follows links by itself. One in `/proc` names an open file, which is written in place, through the command's own descriptor if it is standard output, and else at its end, so `>>` keeps what was there. Any other leads to the name that is staged. A file that is replaced passes on its mode, owners and ACL. Every directory that gains a name is synced.

**Tests.** The script `read_to_dev_stdout_loses_output.py`, and `read_writes_through_links_and_keeps_a_files_mode`. `read_gives_a_file_the_acl_of_the_one_that_it_replaces` covers the ACL. The script `read_output_lost_in_power_cut.py` fails with no sync of a directory, but cannot miss that of a parent, which ext4 commits with it.
