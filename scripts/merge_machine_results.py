#!/usr/bin/env python3
"""Joins the archives of `control-machine collect` into a directory for summarize_zone_loss.py.

Usage: merge_machine_results.py ACFL ARCHIVE_DIRECTORY OUTPUT_DIRECTORY START PHASES
START is that of the load, and PHASES is NAME:SECONDS,...
"""

import json
import subprocess
import sys
from pathlib import Path


def main() -> int:
    binary, archive_directory, output_name, start, phase_list = sys.argv[1:]
    output_directory, start_time = Path(output_name), int(start)
    output_directory.mkdir(parents=True, exist_ok=True)
    for archive in Path(archive_directory).rglob("results.tar.xz"):
        subprocess.run(["tar", "-C", output_directory, "-xf", archive], check=True)
    phases = [(item.split(":")[0], int(item.split(":")[1])) for item in phase_list.split(",")]
    run = {"start_time": start_time, "phases": phases}
    (output_directory / "run.json").write_text(json.dumps(run))
    with (output_directory / "samples.jsonl").open("w") as output:
        for path in output_directory.glob("samples-*.jsonl"):
            for line in path.read_text().splitlines():
                sample = json.loads(line)
                sample["second"] = round(sample["time"]) - start_time
                if 0 <= sample["second"] <= sum(seconds for _, seconds in phases):
                    print(json.dumps(sample), file=output)
    reports = sorted(output_directory.glob(f"{start_time}-*.json"))
    command = [binary, "bench", "merge", *reports, "--report", output_directory / "report.json"]
    return subprocess.run(command, stdout=subprocess.DEVNULL).returncode


if __name__ == "__main__":
    sys.exit(main())
