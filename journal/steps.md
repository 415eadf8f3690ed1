# A steward works in steps

A steward that cut a large log in one step [was replaced without end](bugs/large-coflow-is-taken-over-without-end.md). Now it pauses after about 10 ms of work, and takes in nothing about that coflow until its round is over.
