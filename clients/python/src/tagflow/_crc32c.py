"""CRC-32C. The standard library has none, and this package has no dependencies."""

_POLYNOMIAL = 0x82F63B78
_ONES = 0xFFFFFFFF
# The polynomial divides x^209 + x^144 + x^54 + x^39 + x^14 + 1, and so each repeated square of that.
# These are the distances from its first term to the others.
_DISTANCES = (65, 155, 170, 195, 209)
# A longer number would leave the processor's cache.
_BLOCK_BYTES = 1 << 18
_SHORTEST_FOLDED_BYTES = 64


def _remainder(byte: int) -> int:
    for _ in range(8):
        byte = byte >> 1 ^ _POLYNOMIAL * (byte & 1)
    return byte


_TABLE = [_remainder(byte) for byte in range(256)]


def crc32c(data: bytes | memoryview, before: int = 0) -> int:
    """The checksum of `data`, after bytes whose checksum was `before`."""
    state, view = before ^ _ONES, memoryview(data)
    for start in range(0, len(view), _BLOCK_BYTES):
        block: bytes | memoryview = view[start : start + _BLOCK_BYTES]
        if len(block) > _SHORTEST_FOLDED_BYTES:
            number = int.from_bytes(block, "little") ^ state
            block, state = _folded(number, 8 * len(block)), 0
        for byte in block:
            state = state >> 8 ^ _TABLE[state & 0xFF ^ byte]
    return state ^ _ONES


def _folded(number: int, bits: int) -> bytes:
    """A few bytes with the same remainder as a message of so many bits, whose first bit is the lowest.

    Adding a multiple of the polynomial cancels the message's start, in a few operations on long numbers.
    """
    while bits > 8 * _SHORTEST_FOLDED_BYTES:
        scale = 1 << (bits // (_DISTANCES[-1] + 8)).bit_length() - 1
        cut = min(_DISTANCES[0] * scale, bits - _DISTANCES[-1] * scale)
        start, moved = number & (1 << cut) - 1, 0
        for distance in _DISTANCES:
            moved ^= start << distance * scale - cut
        number, bits = number >> cut ^ moved, bits - cut
    return (number << -bits % 8).to_bytes((bits + 7) // 8, "little")
