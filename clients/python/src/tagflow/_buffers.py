"""Which buffers are plain bytes. Any other means nothing outside its process."""

import ctypes
import re
from contextlib import suppress
from typing import Any

# In a buffer's format: an object, a pointer to anything, to a string or to a function. `Zd` is a complex number.
_POINTER = re.compile(r"[OP&zX]|Z(?![efdg])")
_FIELD_NAME = re.compile(r":[^:]*:")


def plain(buffer: Any) -> Any:
    """Gives the buffer back, or raises `TypeError` if its bytes are not all of its values."""
    if type(buffer) in (bytes, bytearray):
        return buffer
    name = type(buffer).__name__
    if _has_pointers(buffer):
        raise TypeError(
            f"this {name} holds objects or pointers, so its bytes are only addresses: "
            "use an Arrow table, or encode the values"
        )
    # NumPy's mask for records has a flag for each field.
    if hasattr(buffer, "recordmask") and any(buffer.mask.tobytes()):
        raise TypeError(
            f"this {name} has masked values, and its bytes lack the mask: "
            "use an Arrow table, or fill them"
        )
    return buffer


def _has_pointers(buffer: Any) -> bool:
    # NumPy gives no format for dates, or for its strings of any length.
    if hasattr(getattr(buffer, "dtype", None), "hasobject"):
        return bool(buffer.dtype.hasobject)
    if isinstance(buffer, ctypes.Array | ctypes.Structure | ctypes.Union):
        return _type_has_pointers(type(buffer))
    # What is no buffer at all is refused where it is used.
    with suppress(TypeError), memoryview(buffer) as view:
        return bool(_POINTER.search(_FIELD_NAME.sub("", view.format)))
    return False


def _type_has_pointers(kind: Any) -> bool:
    """The format of a union, or of a packed or derived structure, hides its fields."""
    if issubclass(kind, ctypes.Array):
        return _type_has_pointers(kind._type_)
    if issubclass(kind, ctypes.Structure | ctypes.Union):
        fields = (it for base in kind.__mro__ for it in vars(base).get("_fields_", ()))
        return any(_type_has_pointers(field[1]) for field in fields)
    return _has_pointers(kind())
