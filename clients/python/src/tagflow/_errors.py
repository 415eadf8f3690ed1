"""What a call can raise."""

from ._types import Problem, Status


class TagflowError(Exception):
    """The base of this package's errors."""


class RefusedError(TagflowError):
    """The daemon answered, and said no. Each `code` has a subclass."""

    code: str

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem)
        self.problem = problem
        self.code = problem.code


class UnreachableError(TagflowError):
    """No whole answer came. The call may or may not have taken effect."""


class NoDaemonError(UnreachableError):
    """No daemon was named, and none was found on this machine."""


class DamagedError(TagflowError):
    """A flow was changed on its way from the daemon. Drop it, and read it again."""


class CoflowFailedError(TagflowError):
    """The coflow's verdict is `failed`."""

    def __init__(self, status: Status) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        return f"coflow {self.status.id} failed: {self.status.failure}"


class MapsLostError(TagflowError):
    """These `maps` of a shuffle are on a silent host. Write them on another, and finish again."""

    def __init__(self, maps: list[int]) -> None:
        super().__init__(maps)
        self.maps = maps

    def __str__(self) -> str:
        return f"maps {self.maps} are on a silent host, and must be written again"
