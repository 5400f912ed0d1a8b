#!/usr/bin/env python3
"""Plot the median and range of the scratch p99 against the rate, for two versions.

Usage: plot-latency.py <docs/latency.csv >docs/latency.svg
"""

import csv
import math
import statistics
import sys
from collections import defaultdict

LEFT, RIGHT, TOP, BOTTOM = 70, 650, 50, 330
LIMIT_MS = 25
LATENCY_TICKS_MS = (1, 3, 10, 30, 100, 300, 1000, 3000, 10000, 30000)
COLORS = ("#d55e00", "#0072b2")


def print_text(x: float, y: float, text: str, anchor: str = "middle", color: str = "#222") -> None:
    print(f'<text x="{x:.1f}" y="{y:.1f}" text-anchor="{anchor}" fill="{color}">{text}</text>')


def print_line(points: list[tuple[float, float]], color: str, attributes: str = "") -> None:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    print(f'<polyline points="{coordinates}" fill="none" stroke="{color}" {attributes}/>')


class Plot:
    """A linear axis of rates and a logarithmic axis of latencies."""

    def __init__(self, max_rate: int, latencies_ms: list[float]) -> None:
        self.max_rate = max_rate
        self.min_ms = max(tick for tick in LATENCY_TICKS_MS if tick <= min(*latencies_ms, LIMIT_MS))
        self.max_ms = min(tick for tick in LATENCY_TICKS_MS if tick >= max(*latencies_ms, LIMIT_MS))

    def get_x(self, rate: int) -> float:
        return LEFT + (RIGHT - LEFT) * rate / self.max_rate

    def get_y(self, latency_ms: float) -> float:
        fraction = math.log(latency_ms / self.min_ms, self.max_ms / self.min_ms)
        return BOTTOM - (BOTTOM - TOP) * fraction

    def print_axes(self) -> None:
        for tick in LATENCY_TICKS_MS:
            if self.min_ms <= tick <= self.max_ms:
                y = self.get_y(tick)
                print_line([(LEFT, y), (RIGHT, y)], "#ddd")
                print_text(LEFT - 8, y + 4, f"{tick:,}", "end")
        for rate in range(0, self.max_rate + 1, 5000):
            print_line([(self.get_x(rate), BOTTOM), (self.get_x(rate), BOTTOM + 5)], "#222")
            print_text(self.get_x(rate), BOTTOM + 20, f"{rate:,}")
        print_text((LEFT + RIGHT) / 2, BOTTOM + 44, "Scratch files per second on 64 nodes")
        y = self.get_y(LIMIT_MS)
        print_line([(LEFT, y), (RIGHT, y)], "#222", 'stroke-dasharray="6 4"')
        print_text(LEFT + 4, y + 16, f"Limit: {LIMIT_MS} ms", "start")

    def print_series(self, version: str, latencies: dict[int, list[float]], color: str) -> None:
        points = []
        for rate, values in sorted(latencies.items()):
            x, y = self.get_x(rate), self.get_y(statistics.median(values))
            print_line([(x, self.get_y(min(values))), (x, self.get_y(max(values)))], color)
            print(f'<circle cx="{x:.1f}" cy="{y:.1f}" r="3.5" fill="{color}"/>')
            points.append((x, y))
        print_line(points, color, 'stroke-width="2"')
        print_text(points[-1][0] + 10, points[-1][1] + 4, version, "start", color)


def main() -> None:
    rows = list(csv.DictReader(sys.stdin))
    series: dict[str, dict[int, list[float]]] = defaultdict(lambda: defaultdict(list))
    for row in rows:
        series[row["version"]][int(row["rate"])].append(float(row["p99_ms"]))
    plot = Plot(max(int(row["rate"]) for row in rows), [float(row["p99_ms"]) for row in rows])
    print('<svg xmlns="http://www.w3.org/2000/svg" width="720" height="390" viewBox="0 0 720 390"')
    print('font-family="sans-serif" font-size="13"><rect width="720" height="390" fill="white"/>')
    print_text((LEFT + RIGHT) / 2, 28, "p99 latency of a scratch file, ms (median and range)")
    plot.print_axes()
    for version, color in zip(sorted(series), COLORS, strict=True):
        plot.print_series(version, series[version], color)
    print("</svg>")


if __name__ == "__main__":
    main()
