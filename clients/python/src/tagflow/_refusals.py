"""A class for each code that a refusal can have."""

from ._errors import RefusedError
from ._types import Problem


class BadRequestError(RefusedError):
    """The request is malformed."""

    code = "bad_request"


class BadManifestError(RefusedError):
    """The manifest is malformed, or names a host that does not exist."""

    code = "bad_manifest"


class TooLargeError(RefusedError):
    """The request is past a limit. Split it."""

    code = "too_large"


class NotFoundError(RefusedError):
    """No such coflow or flow was admitted."""

    code = "not_found"


class ExpiredError(RefusedError):
    """The coflow's record is gone, and its ID cannot be used again."""

    code = "expired"


class UnauthorizedError(RefusedError):
    """The caller is no tenant."""

    code = "unauthorized"


class ForbiddenError(RefusedError):
    """The caller's tenant or key may not do that."""

    code = "forbidden"


class ConflictError(RefusedError):
    """The ID or the number has other contents."""

    code = "conflict"


class SealedError(RefusedError):
    """The coflow takes no more batches."""

    code = "sealed"


class DecidedError(RefusedError):
    """The coflow is complete, so only whole receivers can be rerouted."""

    code = "decided"


class OverloadedError(RefusedError):
    """A host is too busy. See `problem.retry_after_ms`."""

    code = "overloaded"


class NoSpaceError(RefusedError):
    """A receiver has no room. See `problem.retry_after_ms`."""

    code = "no_space"


class OverQuotaError(RefusedError):
    """The tenant has no room. See `problem.retry_after_ms`."""

    code = "over_quota"


class DrainingError(RefusedError):
    """A host takes part in no new coflow."""

    code = "draining"


class UnavailableError(RefusedError):
    """The call may or may not have taken effect. Repeat it."""

    code = "unavailable"


class WrongHostError(RefusedError):
    """The flow is on `problem.host`."""

    code = "wrong_host"


class SourceMissingError(RefusedError):
    """A sender cannot read a source."""

    code = "source_missing"


class SourceChangedError(RefusedError):
    """A source has other bytes than it had."""

    code = "source_changed"


class SourceForbiddenError(RefusedError):
    """A source is closed to the caller, or outside the `roots` that `Client.host` gives."""

    code = "source_forbidden"


class HostLostError(RefusedError):
    """A host that is needed has been silent for too long."""

    code = "host_lost"


class DataLostError(RefusedError):
    """A flow's saved copies and its source are gone."""

    code = "data_lost"


class CoflowCancelledError(RefusedError):
    """The coflow was cancelled."""

    code = "cancelled"


class LeaseExpiredError(RefusedError):
    """The coflow's lease ran out."""

    code = "lease_expired"


class ReleasedError(RefusedError):
    """The coflow was released."""

    code = "released"


class WithdrawnError(RefusedError):
    """The batch was withdrawn."""

    code = "withdrawn"


class SupersededError(RefusedError):
    """Another attempt at the batch's task was saved first."""

    code = "superseded"


_CLASSES = {kind.code: kind for kind in RefusedError.__subclasses__()}


def refused(problem: Problem) -> RefusedError:
    """A code from a later version of the daemon gets the base class."""
    return _CLASSES.get(problem.code, RefusedError)(problem)
