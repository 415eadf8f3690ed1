"""The calls that name sources. They succeed only once those are bound, however long a sender takes."""

import logging
from collections.abc import Callable, Iterable

from . import _http, _retry
from ._deadline import Deadline
from ._refusals import UnavailableError
from ._types import Problem, Trouble

_log = logging.getLogger("tagflow")


def until_trouble(known: Iterable[Trouble]) -> str:
    names = ",".join(f"{trouble.kind}:{trouble.host}" for trouble in known)
    return f"until=trouble&known={names}"


def call(
    daemon: _http.Daemon,
    method: str,
    coflow: str,
    rest: Callable[[set[Trouble] | None], str],
    deadline: Deadline,
    body: bytes | None = None,
) -> bytes:
    """`rest` gives the path after the coflow's, from the troubles heard so far, or from None at first."""
    known: set[Trouble] | None = None
    waiting: Problem | None = None
    while True:
        path = _http.coflow_path(coflow, rest(known))
        try:
            return _retry.call(daemon, method, path, deadline, body)
        except UnavailableError as error:
            if not error.problem.unbound:
                raise
            if not (waiting and waiting.message == error.problem.message):
                _log.warning("coflow %s %s", coflow, _waits(error.problem))
            waiting, known = error.problem, {*(known or ()), *error.problem.troubles}
        except TimeoutError as error:
            if waiting is None:
                raise
            message = f"the call did not end in time: coflow {coflow} {_waits(waiting)}"
            raise TimeoutError(message) from error


def _waits(problem: Problem) -> str:
    host = problem.unbound[0]
    is_silent = Trouble(host, "silent") in problem.troubles
    state = "is not answering" if is_silent else "is still reading its sources"
    return f"has taken the call, and waits for host {host}, which {state}"
