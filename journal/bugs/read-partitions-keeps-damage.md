# `read --partitions` kept damaged bytes across a resume

**Found by** the tester of the clients.

**How it showed.** A bit was flipped over TCP, and the connection broke later in that frame. The command succeeded with a wrong file.

**Cause.** It checked the second reading of the frame, but kept what it had written of the first.

**Fix.** It sums the bytes that it writes, and compares that before the last of each frame.

**Test.** `python/read_partitions_command_keeps_damage_across_resume.py`.
