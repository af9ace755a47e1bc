"""Runs `acfl simulate --in-process` on every workload, seed and share of reporters.

Each subdirectory of WORKLOADS with a dataset.json is a workload. WORKLOADS/central/NAME.json holds
the central losses of NAME and of NAME-nightly. A report that OUTPUT already has is not computed
again. Flags after `--` go to `acfl simulate`. The output is a Markdown table, and the exit status
is 1 if a run exceeds a limit.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MAX_RISE, MAX_EXCESS, MAX_GAP_INCREASE = 0.10, 0.05, 0.005
HEADER = "Workload | Seed | Reporters | Groups | Recovered | Gap | Worst | Rise | Excess | Missed"


@dataclass(frozen=True)
class Run:
    seed: int
    unchecked_share: float
    workload: Path

    @property
    def report_name(self) -> str:
        return f"{self.workload.name}.s{self.seed}.u{self.unchecked_share:g}.json"


def compute_report(run: Run, arguments: argparse.Namespace) -> Any:
    report_path = arguments.output / run.report_name
    if not report_path.exists():
        central_path = (
            arguments.workloads / "central" / f"{run.workload.name.removesuffix('-nightly')}.json"
        )
        command = [
            arguments.acfl,
            "simulate",
            "--in-process",
            "--workload",
            run.workload,
            "--central",
            central_path,
        ]
        command += [
            "--seed",
            str(run.seed),
            "--unchecked-share",
            str(run.unchecked_share),
            "--report",
            report_path,
        ]
        environment = {**os.environ, "GOMAXPROCS": "1"}
        with report_path.with_suffix(".log").open("w") as log:
            subprocess.run(
                command + arguments.flags, stdout=log, stderr=log, env=environment, check=True
            )
    return json.loads(report_path.read_text())


def list_missed_limits(report: Any, baseline: Any) -> list[str]:
    is_missed = {
        "rise": report["worst_rise"] > MAX_RISE,
        "excess": report["worst_excess"] > MAX_EXCESS,
    }
    if baseline is not None:
        is_missed["gap"] = report["mean_gap"] > baseline["mean_gap"] + MAX_GAP_INCREASE
        is_missed["recovered"] = report["recovered_count"] < baseline["recovered_count"]
    return [name for name, value in is_missed.items() if value]


def format_row(run: Run, report: Any, baseline: Any) -> list[str]:
    cells = [run.workload.name, str(run.seed), f"{1 - run.unchecked_share:.0%}"]
    formats = {"group_count": "d", "recovered_count": "d", "mean_gap": ".4f"}
    for key, spec in (
        formats | dict.fromkeys(["worst_gap", "worst_rise", "worst_excess"], ".3f")
    ).items():
        cells.append(
            format(report[key], spec) + ("" if baseline is None else f" ({baseline[key]:{spec}})")
        )
    return [*cells, ", ".join(list_missed_limits(report, baseline))]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--acfl", default="acfl", help="the binary")
    parser.add_argument(
        "--baseline", type=Path, help="OUTPUT of another version, whose figures go in parentheses"
    )
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--unchecked-shares", type=float, nargs="+", default=[0, 0.6, 1])
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="concurrent runs, of one core each"
    )
    parser.add_argument("workloads", type=Path, metavar="WORKLOADS")
    parser.add_argument("output", type=Path, metavar="OUTPUT")
    parser.add_argument("flags", nargs="*")
    arguments = parser.parse_args()
    arguments.directories = sorted(
        path.parent for path in arguments.workloads.glob("*/dataset.json*")
    )
    if not arguments.directories:
        parser.error(f"no subdirectory of {arguments.workloads} has a dataset.json")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    arguments.output.mkdir(parents=True, exist_ok=True)
    runs = [
        Run(*key)
        for key in itertools.product(
            arguments.seeds, arguments.unchecked_shares, arguments.directories
        )
    ]
    print("|", HEADER, "|\n" + "|---" * len(HEADER.split("|")) + "|")
    has_missed_limit = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for run, report in zip(
            runs, executor.map(lambda run: compute_report(run, arguments), runs), strict=True
        ):
            baseline = (
                json.loads((arguments.baseline / run.report_name).read_text())
                if arguments.baseline
                else None
            )
            print("|", " | ".join(format_row(run, report, baseline)), "|", flush=True)
            has_missed_limit |= bool(list_missed_limits(report, baseline))
    return int(has_missed_limit)


if __name__ == "__main__":
    sys.exit(main())
