#!/usr/bin/env python3
"""Prints the counters of a machine and its node every 5 s, as summarize_zone_loss.py reads them.

Usage: sample_machine.py ROOT_DIRECTORY NODE_ID
"""

import json
import shutil
import sys
import time
from pathlib import Path
from typing import Any

from measure_zone_loss import SAMPLE_INTERVAL_S, get_node_resource, parse_metrics, sample_process


def sample_machine(root_directory: str) -> dict[str, Any]:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    links = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counters = [fields.split() for name, fields in links if name.strip() != "lo"]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk, usage = max(disks, key=lambda fields: int(fields[9])), shutil.disk_usage(root_directory)
    return {
        "time": time.time(),
        "busy_s": (sum(ticks[:3]) + ticks[5] + ticks[6]) / 100,
        "stolen_s": ticks[7] / 100,
        "received_bytes": max(int(fields[0]) for fields in counters),
        "sent_bytes": max(int(fields[8]) for fields in counters),
        "disk_read_bytes": int(disk[5]) * 512,
        "disk_written_bytes": int(disk[9]) * 512,
        "disk_busy_s": int(disk[12]) / 1000,
        "disk_bytes": usage.used,
        "free_disk_bytes": usage.free,
    }


def main() -> None:
    root_directory, node = sys.argv[1], int(sys.argv[2])
    while True:
        sample = dict(sample_machine(root_directory), node=node)
        try:
            sample.update(sample_process(int(Path(root_directory, "pid").read_text())))
        except OSError:
            pass  # No node runs on this machine.
        else:
            operator_directory = f"{root_directory}/cluster/operator"
            text = get_node_resource(operator_directory, "https://localhost:8443/metrics", 4)
            sample["metrics"] = parse_metrics(text)
        print(json.dumps(sample), flush=True)
        time.sleep(SAMPLE_INTERVAL_S - time.time() % SAMPLE_INTERVAL_S)


if __name__ == "__main__":
    main()
