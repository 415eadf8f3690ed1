#!/usr/bin/env python3
"""Draws the README's plot, docs/performance/gains.svg, from the table of gains in tcp.md."""

import re
from pathlib import Path

PAGES = Path(__file__).resolve().parent.parent / "docs/performance"
CASES = {
    "fast": "Exchanges at 25 Gbps",
    "busy-plain": "Exchanges on busy cores",
    "blocks": "Blocks of 10 to 100 kB",
    "hundred": "100 Gbps",
    "disk": "One shared disk",
    "volleys": "300 short stages a second",
}
LEFT, TOP, ROW, PIXELS_PER_GAIN = 190, 44, 28, 170


def main() -> None:
    table = (PAGES / "tcp.md").read_text()
    rows = re.findall(r"(?m)^\| `([\w-]+)`[^|]*\| \*\*([\d.]+)\*\*", table)
    bottom, level = TOP + ROW * len(rows), LEFT + PIXELS_PER_GAIN
    shapes = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="660" height="{bottom + 30}" font-family="sans-serif" font-size="13">',
        '<rect width="100%" height="100%" fill="white"/>',
        '<text x="10" y="22" font-weight="bold">How many times sooner the mean stage ends than under the best TCP</text>',
    ]
    for number, (case, gain) in enumerate(rows):
        y, width = TOP + ROW * number, round(float(gain) * PIXELS_PER_GAIN)
        shapes += [
            f'<text x="{LEFT - 8}" y="{y + 15}" text-anchor="end">{CASES[case]}</text>',
            f'<rect x="{LEFT}" y="{y}" width="{width}" height="20" fill="#0072b2"/>',
            f'<text x="{LEFT + width + 6}" y="{y + 15}">{gain}</text>',
        ]
    shapes += [
        f'<path d="M{level} {TOP - 6}V{bottom}" stroke="#d55e00" stroke-width="2"/>',
        f'<text x="{level}" y="{bottom + 16}" text-anchor="middle">TCP</text>',
        "</svg>\n",
    ]
    (PAGES / "gains.svg").write_text("\n".join(shapes))


if __name__ == "__main__":
    main()
