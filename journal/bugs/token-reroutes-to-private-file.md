# A token read a user's private file through a reroute

**Found by** tests of the clients.

**How it showed.** A tenant had a user and a token, and no roots. Over TCP the token was refused a file of mode 600 on host 3. It then
moved the user's sender to host 3, got 200, and read host 3's file of that name.

**Cause.** A reroute's `user` was `None` both for root and for a token, and `as_user` let `None` keep the rights of the user who had named the files.

**Fix.** The steward tells the two apart by the caller's tenant, since the default tenant can have no token. `Routed::vet` refuses a token's
move of files that a user named. It runs only on a new reroute. `as_user` also replays stored logs, where a new error would undo reroutes that are chosen.

**Cost.** A token whose tenant has `roots` is refused too, although on most hosts it could send those files. The steward cannot know the
sender's configuration. Such a caller now gives a `source`.

**Tests.** The script `token_reroutes_to_private_file.py`, and `a_new_reroute_takes_effect_whole_and_with_its_callers_rights`.
