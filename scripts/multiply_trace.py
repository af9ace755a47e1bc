#!/usr/bin/env python3
"""Copy a workload of `acfl simulate`, with a fleet that checks in FACTOR times as often."""

import argparse
import csv
import gzip
import json
import random
import shutil
from pathlib import Path
from typing import TextIO

MAX_SHIFT_SECONDS = 12 * 3600


def open_text(directory: Path, name: str) -> TextIO:
    if (directory / name).exists():
        return (directory / name).open()
    return gzip.open(directory / f"{name}.gz", "rt")


def multiply_trace(source: Path, factor: int) -> list[tuple[str, float, float | str]]:
    """Repeat each row nearby, with the same staleness and while its community is active."""
    with open_text(source, "clients.jsonl") as file:
        communities = {client["id"]: client["community"] for client in map(json.loads, file)}
    with open_text(source, "trace.csv") as file:
        rows = list(csv.DictReader(file))
    intervals: dict[str, tuple[float, float]] = {}
    for row in rows:
        community, fetch = communities[row["client_id"]], float(row["fetch_s"])
        first, last = intervals.get(community, (fetch, fetch))
        intervals[community] = min(first, fetch), max(last, fetch)
    generator, result = random.Random(1), []
    for row in rows:
        fetch = float(row["fetch_s"])
        first, last = intervals[communities[row["client_id"]]]
        low, high = max(first, fetch - MAX_SHIFT_SECONDS), min(last, fetch + MAX_SHIFT_SECONDS)
        for shifted in [fetch] + [generator.uniform(low, high) for _ in range(factor - 1)]:
            upload = row["upload_s"] and round(float(row["upload_s"]) + shifted - fetch, 3)
            result.append((row["client_id"], round(shifted, 3), upload))
    return sorted(result, key=lambda row: row[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("source", type=Path)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--factor", type=int, default=10)
    arguments = parser.parse_args()
    shutil.copytree(
        arguments.source, arguments.output_directory, ignore=shutil.ignore_patterns("trace.csv*")
    )
    arguments.output_directory.chmod(0o755)
    with (arguments.output_directory / "trace.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["client_id", "fetch_s", "upload_s"])
        writer.writerows(multiply_trace(arguments.source, arguments.factor))


if __name__ == "__main__":
    main()
