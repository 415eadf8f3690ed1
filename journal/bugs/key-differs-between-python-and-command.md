# A key that is not ASCII worked in Python, and locked the command out

**Found by** tests of the clients.

**How it showed.** Python submitted under `schlüssel`, and `tagflow read` refused that key. Under `ключ`, Python raised `UnicodeEncodeError`.

**Cause.** Python sent the header as Latin-1, and the Rust client took only ASCII. The daemon takes any bytes.

**Fix.** Both send UTF-8, as `curl` does. The first look at this lead dismissed it, because the two clients never disagreed in silence.

**Cost.** A coflow that an earlier Python client made under such a key is out of the new one's reach.

**Test.** The script `key_differs_between_python_and_command.py`.
