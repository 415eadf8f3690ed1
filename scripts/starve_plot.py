#!/usr/bin/env python3
"""Draws the time series of starve.py as an SVG, on standard output.

Each folder is one run, with a CSV file from each machine, and its name labels the run's lines.
"""

import argparse
import csv
import html
import math
from collections import defaultdict
from pathlib import Path
from statistics import mean

# A column, its title, and what to divide it by.
PANELS = [
    ("saved_bytes_per_s", "Goodput: kB saved a second, for each host", 1e3),
    ("control_bytes_per_s", "Control traffic: kB sent a second, for each host", 1e3),
    ("cores_used", "Cores that the daemons and the fabric got, on each machine", 1),
]
COLOURS = ["#0072b2", "#999999", "#d55e00", "#009e73"]
LEFT, TOP, WIDTH, HEIGHT, GAP = 50, 60, 680, 130, 55
SECONDS_PER_MARK = 30

# A column's value at each second.
Line = dict[int, float]


def read_run(folder: Path) -> dict[str, Line]:
    """Each column's mean over the machines."""
    cells: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for path in folder.glob("*.csv"):
        for row in csv.DictReader(path.read_text().splitlines()):
            for column, value in row.items():
                cells[column][int(row["second"])].append(float(value))
    if not cells:
        raise SystemExit(f"{folder} holds no CSV file with rows")
    return {
        column: {second: mean(values) for second, values in sorted(line.items())}
        for column, line in cells.items()
    }


def round_up(value: float) -> float:
    """To one significant digit."""
    unit = 10.0 ** math.floor(math.log10(value or 1))
    return max(1, math.ceil(value / unit)) * unit


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{html.escape(words)}</text>'


def panel(title: str, lines: list[Line], starved: list[int]) -> list[str]:
    end = max(max(line) for line in lines)
    most = round_up(max(max(line.values()) for line in lines))
    across, up = WIDTH / end, HEIGHT / most
    shapes = [text(0, -8, title, 'font-weight="bold"')]
    if starved:
        # A row tells of the step that it ends, and the first row's second is one step.
        start = min(starved) - min(lines[0])
        span = f'x="{start * across:.0f}" width="{(max(starved) - start) * across:.0f}"'
        shapes.append(f'<rect {span} height="{HEIGHT}" fill="#fdf0d5"/>')
    for level in (0, most / 2, most):
        y = HEIGHT - level * up
        shapes.append(f'<path d="M0 {y:.0f}h{WIDTH}" stroke="#ddd"/>')
        shapes.append(text(-6, y + 4, f"{level:g}", 'text-anchor="end"'))
    for second in range(0, end + 1, SECONDS_PER_MARK):
        middle = 'text-anchor="middle"'
        shapes.append(text(second * across, HEIGHT + 16, f"{second} s", middle))
    for line, colour in zip(lines, COLOURS):
        points = " ".join(
            f"{s * across:.0f},{HEIGHT - value * up:.0f}" for s, value in line.items()
        )
        stroke = f'fill="none" stroke="{colour}" stroke-width="2"'
        shapes.append(f'<polyline points="{points}" {stroke}/>')
    return shapes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", type=Path)
    folders = parser.parse_args().folders
    if len(folders) > len(COLOURS):
        parser.error(f"at most {len(COLOURS)} runs fit")
    runs = [read_run(folder) for folder in folders]
    starved = [second for second, share in runs[0]["starved"].items() if share]

    size = f"{LEFT + WIDTH + 30} {TOP + len(PANELS) * (HEIGHT + GAP) - GAP // 2}"
    font = 'font-family="sans-serif" font-size="12"'
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {size}" {font}>')
    print('<rect width="100%" height="100%" fill="white"/>')
    for n, (folder, colour) in enumerate(zip(folders, COLOURS)):
        x = LEFT + n * WIDTH / len(folders)
        print(text(x, 22, f"\N{EM DASH} {folder.name}", f'fill="{colour}"'))
    for n, (column, title, unit) in enumerate(PANELS):
        lines = [{s: value / unit for s, value in run[column].items()} for run in runs]
        print(f'<g transform="translate({LEFT} {TOP + n * (HEIGHT + GAP)})">')
        print(*panel(title, lines, starved), "</g>", sep="\n")
    print("</svg>")


if __name__ == "__main__":
    main()
