# A piece with over 2^31 list items was refused

**Found by** a tester of the clients.

**How it showed.** 263 MiB of masks could not be written.

**Cause.** Arrow's writer needs `allow_64bit` for them.

**Fix.** It is set.

**Test.** `exchange_refuses_piece_of_many_list_items`.
