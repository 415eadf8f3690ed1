"""What Arrow cannot carry exactly is pickled. Loading a pickle runs code, so each is signed for its run.

A map's categories can be large, so they go once to each host, and its pieces name them by their signature.
"""

import hmac
import pickle
from collections.abc import Iterable
from typing import Any

import pyarrow as pa  # type: ignore[import-untyped]
from distributed.protocol.pickle import dumps

_SIGNATURE_BYTES = 32
# About as much as the rest of a piece's framing.
_SMALL_BYTES = 1 << 10


class Pickles:
    def __init__(self, secret: bytes) -> None:
        self._secret = secret
        self._types: dict[bytes, Any] = {}

    def dump(self, value: object) -> bytes:
        data: bytes = dumps(value)  # type: ignore[no-untyped-call]
        return hmac.digest(self._secret, data, "sha256") + data

    def load(self, signed: bytes | pa.Buffer) -> Any:
        view = memoryview(signed).cast("B")
        signature, data = view[:_SIGNATURE_BYTES], view[_SIGNATURE_BYTES:]
        if not hmac.compare_digest(
            signature, hmac.digest(self._secret, data, "sha256")
        ):
            raise ValueError("a piece was not written by a map of this shuffle")
        return pickle.loads(data)

    def dump_type(self, dtype: object, apart: dict[str, bytes] | None) -> bytes:
        """A large one is put in `apart`, if there is any."""
        signed = self.dump(dtype)
        if apart is None or len(signed) <= _SMALL_BYTES:
            return signed
        apart[signed[:_SIGNATURE_BYTES].hex()] = signed
        return signed[:_SIGNATURE_BYTES]

    def load_type(self, signed: bytes | pa.Buffer) -> Any:
        """Equal pickles give one object."""
        signature = bytes(signed[:_SIGNATURE_BYTES])
        if signature not in self._types:
            self._types.setdefault(signature, self.load(signed))
        return self._types[signature]

    def learn(self, rows: Iterable[pa.Table]) -> None:
        """Takes the types that have come apart."""
        for row in rows:
            for column in row.columns:
                self.load_type(column[0].as_buffer())


def as_row(apart: dict[str, bytes]) -> pa.Table:
    return pa.table({k: pa.array([it], pa.large_binary()) for k, it in apart.items()})
