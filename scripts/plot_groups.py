"""Plots a report of `acfl simulate` as SVG: python3 scripts/plot_groups.py REPORT > groups.svg"""

import json
import math
import sys
from collections.abc import Callable, Iterator
from html import escape
from pathlib import Path
from typing import Any

Report = dict[str, Any]

WIDTH, LEFT, RIGHT = 760, 190, 740
COUNT_TOP, COUNT_BOTTOM, ROWS_TOP, ROW_HEIGHT = 34, 174, 216, 13
MIN_HOURS = 0.25
COUNT_CHANGES = {"split": 1, "merge": -1, "retire": -1}


def format_text(x: float, y: float, text: object, anchor: str = "end") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}">{escape(str(text))}</text>'


def plot_group_count(report: Report, compute_x: Callable[[float], float]) -> Iterator[str]:
    events = [event for event in report["events"] if event["type"] in COUNT_CHANGES]
    counts = [report["live_group_count"] - sum(COUNT_CHANGES[event["type"]] for event in events)]
    for event in events:
        counts.append(counts[-1] + COUNT_CHANGES[event["type"]])

    def compute_y(count: int) -> float:
        return COUNT_BOTTOM - (COUNT_BOTTOM - COUNT_TOP) * count / max(counts)

    steps = "".join(
        f"H{compute_x(event['at_s']):.0f}V{compute_y(count):.0f}"
        for event, count in zip(events, counts[1:], strict=True)
    )
    community_count = len(report["communities"])
    true_y = compute_y(community_count)
    yield format_text(LEFT, COUNT_TOP - 14, "Groups", "start")
    yield format_text(LEFT - 6, compute_y(counts[0]) + 4, f"{counts[0]} initial seeds")
    yield format_text(LEFT - 6, true_y + 4, f"{community_count} hidden communities")
    yield f'<path d="M{LEFT} {true_y:.0f}H{RIGHT}" stroke="#888" stroke-dasharray="4"/>'
    path = f"M{LEFT} {compute_y(counts[0]):.0f}{steps}H{RIGHT}"
    yield f'<path d="{path}" fill="none" stroke="#2563a8" stroke-width="2"/>'


def plot_communities(report: Report, compute_x: Callable[[float], float]) -> Iterator[str]:
    yield format_text(LEFT, ROWS_TOP - 10, "Each community has its own group", "start")
    for index, community in enumerate(report["communities"]):
        y = ROWS_TOP + index * ROW_HEIGHT
        yield format_text(LEFT - 6, y + 9, f"{community['name']} ({community['client_count']})")
        if community["recovered"]:
            x = compute_x(community["discovered_at_s"])
            color = "#d9772b" if community["name"].startswith("dialect") else "#2563a8"
            yield f'<rect x="{x:.0f}" y="{y}" width="{RIGHT - x:.0f}" height="10" fill="{color}"/>'


def plot_report(report: Report) -> Iterator[str]:
    last_hours = max([72] + [event["at_s"] / 3600 for event in report["events"]])

    def compute_x(seconds: float) -> float:
        share = math.log(max(seconds / 3600 / MIN_HOURS, 1)) / math.log(last_hours / MIN_HOURS)
        return LEFT + (RIGHT - LEFT) * min(share, 1)

    bottom = ROWS_TOP + ROW_HEIGHT * len(report["communities"])
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {bottom + 40}"'
        ' font-family="sans-serif" font-size="11">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    for hours in (0.5, 1, 2, 4, 8, 24, 72):
        x = compute_x(hours * 3600)
        yield f'<path d="M{x:.0f} {COUNT_TOP}V{bottom}" stroke="#e4e4e4"/>'
        yield format_text(x, bottom + 14, hours, "middle")
    yield format_text((LEFT + RIGHT) / 2, bottom + 32, "Simulated hours (log scale)", "middle")
    yield from plot_group_count(report, compute_x)
    yield from plot_communities(report, compute_x)
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    print("\n".join(plot_report(json.loads(Path(sys.argv[1]).read_bytes()))))
