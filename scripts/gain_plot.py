#!/usr/bin/env python3
"""Draws the README's plot, docs/performance/gains.svg, from the table of gains in tcp.md."""

import math
import re
from pathlib import Path

PAGES = Path(__file__).resolve().parent.parent / "docs/performance"
CASES = {
    "fast": "Exchanges at 25 Gbps",
    "own-disk": "A receiver's own disk",
    "blocks": "Blocks of 10 to 100 kB",
    "busy-plain": "Exchanges on busy cores",
    "volleys": "300 short stages a second",
    "hundred": "100 Gbps",
    "disk": "One shared disk",
}
TICKS = {0.25: "0.25", 0.5: "0.5", 1: "TCP", 2: "2", 4: "4", 8: "8"}
LABELS, LEVEL, TOP, ROW, PIXELS_PER_DOUBLING = 182, 360, 44, 28, 70


def place(gain: float) -> int:
    return round(LEVEL + PIXELS_PER_DOUBLING * math.log2(gain))


def main() -> None:
    table = (PAGES / "tcp.md").read_text()
    rows = re.findall(r"(?m)^\| `([\w-]+)` \| \*\*([\d.]+) to ([\d.]+)\*\*", table)
    bottom = TOP + ROW * len(rows)
    shapes = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="680" height="{bottom + 30}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        '<text x="10" y="22" font-weight="bold">How many times sooner the mean stage ends than under TCP, worst to best seed</text>',
    ]
    for gain, label in TICKS.items():
        x, color = place(gain), "#d55e00" if gain == 1 else "#eeeeee"
        shapes += [
            f'<path d="M{x} {TOP - 6}V{bottom}" stroke="{color}" stroke-width="2"/>',
            f'<text x="{x}" y="{bottom + 16}" text-anchor="middle">{label}</text>',
        ]
    for number, (case, worst, best) in enumerate(rows):
        y, left, right = TOP + ROW * number, place(float(worst)), place(float(best))
        shapes += [
            f'<text x="{LABELS}" y="{y + 15}" text-anchor="end">{CASES[case]}</text>',
            f'<rect x="{left}" y="{y + 4}" width="{right - left}" height="12" fill="#0072b2"/>',
            f'<text x="{right + 6}" y="{y + 15}">{worst} to {best}</text>',
        ]
    (PAGES / "gains.svg").write_text("\n".join([*shapes, "</svg>\n"]))


if __name__ == "__main__":
    main()
