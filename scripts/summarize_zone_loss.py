#!/usr/bin/env python3
"""Prints the tables of one run of measure_zone_loss.py.

Usage: summarize_zone_loss.py OUTPUT_DIRECTORY [--details] [--epochs]
"""

import base64
import collections
import datetime
import glob
import json
import re
import statistics
import sys
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def decode_histogram(text: str) -> collections.Counter[int]:
    """Returns the counts by microseconds of a compressed HdrHistogram with 2 significant digits."""
    counts = collections.Counter()
    payload, index, value, shift = (
        zlib.decompress(base64.b64decode(text)[8:])[40:] if text else b"",
        0,
        0,
        0,
    )
    for byte in payload:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            count, value, shift = (value >> 1) ^ -(value & 1), 0, 0
            if count > 0:
                counts[index if index < 256 else (index % 128 + 128) << (index // 128 - 1)] = count
            index += -count if count < 0 else 1
    return counts


def get_percentile(counts: collections.Counter[int], share: float) -> float:
    remaining = share * sum(counts.values())
    for microseconds in sorted(counts):
        if (remaining := remaining - counts[microseconds]) <= 0:
            return microseconds / 1e6
    return float("nan")


def compute_mean(values: Iterable[float]) -> float:
    values = list(values)
    return statistics.mean(values) if values else float("nan")


def load_logs(directory: str, start_time: float) -> list[Record]:
    records = []
    for path in glob.glob(f"{directory}/node-*.log"):
        for line in Path(path).read_text().splitlines():
            try:
                record = json.loads(line)
            except ValueError:
                print("not a JSON log line:", path, line.strip()[:200])
                continue
            time = datetime.datetime.fromisoformat(
                re.sub(r"(\.\d{6})\d*", r"\1", record["time"]).replace("Z", "+00:00")
            )
            records.append(
                dict(
                    record,
                    second=time.timestamp() - start_time,
                    source=int(re.findall(r"\d+", path)[-1]),
                )
            )
    return sorted(records, key=lambda record: record["second"])


def compute_rates(samples: list[Record], begin: int, end: int) -> dict[int, Record]:
    """Returns the increase a second of each counter, by node."""
    rates = {}
    for node in range(1, 13):
        selected = [
            sample
            for sample in samples
            if sample["node"] == node and begin <= sample["second"] <= end and sample.get("metrics")
        ]
        selected = [sample for sample in selected if sample["pid"] == selected[-1]["pid"]]
        if len(selected) > 2:
            first, last = (
                collections.Counter({**sample, **sample["metrics"]})
                for sample in (selected[0], selected[-1])
            )
            seconds = last["time"] - first["time"]
            rates[node] = collections.Counter(
                {
                    name: (value - first[name]) / seconds
                    for name, value in last.items()
                    if name not in ("metrics", "groups")
                }
            )
    return rates


def sum_matching(counters: Record, pattern: str) -> float:
    return sum(value for name, value in counters.items() if re.search(pattern, name))


def format_quantiles(epochs: list[Record], key: str) -> str:
    durations = [sorted(epoch[key].values()) for epoch in epochs if epoch[key]]
    return "/".join(
        f"{compute_mean(values[round(share * (len(values) - 1))] for values in durations):.1f}"
        for share in (0.5, 0.9, 1)
    )


def print_details(
    name: str, begin: int, end: int, samples: list[Record], logs: list[Record]
) -> None:
    print(f"\n== {name}, seconds {begin} to {end}")
    rates = compute_rates(samples, begin, end)
    for label, pattern, factor in [
        ("cores", "^cpu_s$", 1),
        ("throttled share", "^throttled_s$", 1),
        ("machine's cores", "^busy_s$", 1),
        ("stolen cores", "^stolen_s$", 1),
        ("disk busy share", "^disk_busy_s$", 1),
        ("disk read MB/s", "^disk_read_bytes$", 1e-6),
        ("disk write MB/s", "^disk_written_bytes$", 1e-6),
        ("sent MB/s", "^sent_bytes$", 1e-6),
        ("received MB/s", "^received_bytes$", 1e-6),
        ("uploads/s", 'requests_total.code="200".*upload', 1),
        ("overloaded/s", 'problems_total.*"overloaded', 1),
        ("unavailable/s", 'problems_total.*"unavailable', 1),
        ("reencodings/s", "payload_reencodings", 1),
        ("GC/s", "go_gc_duration_seconds_count", 1),
    ]:
        if not any(sum_matching(rate, pattern) for rate in rates.values()):
            continue
        print(
            f"{label:16}",
            " ".join(
                f"{node}:{sum_matching(rate, pattern) * factor:.2f}" for node, rate in rates.items()
            ),
        )
    free_bytes = [
        sample["free_disk_bytes"]
        for sample in samples
        if begin <= sample["second"] <= end and "free_disk_bytes" in sample and "pid" in sample
    ]
    if free_bytes:
        print(f"least free disk  {min(free_bytes) / 1e9:.1f} GB")
    total = collections.Counter()
    for rate in rates.values():
        total.update(rate)
    methods = sorted(
        (
            (value / 1e6, re.search(r'method="([^"]*)', key)[1])
            for key, value in total.items()
            if "method_bytes" in key
        ),
        reverse=True,
    )
    print("peer MB/s       ", ", ".join(f"{method} {value:.1f}" for value, method in methods[:7]))
    print(
        "data shards     ",
        round(
            sum_matching(total, "shards_sum") / max(1e-9, sum_matching(total, "shards_count")), 2
        ),
    )
    if polls := [
        sample["groups"]
        for sample in samples
        if begin <= sample["second"] <= end and sample.get("groups")
    ]:
        for label, key in ("head changes", "released_version"), ("steps", "applied_update_count"):
            print(
                f"{label:16}",
                len({(group["id"], group.get(key)) for poll in polls for group in poll})
                - len(polls[0]),
            )
    logs = [record for record in logs if begin < record["second"] <= end]
    if epochs := [record for record in logs if record["msg"] == "published a slow epoch"]:
        print(
            f"epochs over 3 s  {len(epochs)}: sum {format_quantiles(epochs, 'sum_s_by_node')}, "
            f"step {format_quantiles(epochs, 'step_s_by_node')}",
            "(half/90%/last);",
            ", ".join(
                f"{key} {compute_mean(epoch[key] for epoch in epochs):.1f}"
                for key in ("publish_s", "group_count", "update_count", "held_update_count")
            ),
        )
        for key in "sum_s_by_node", "step_s_by_node":
            print(
                f"last in {key}",
                dict(
                    collections.Counter(
                        max(epoch[key], key=epoch[key].get) for epoch in epochs if epoch[key]
                    )
                ),
            )
    if steps := [
        record
        for record in logs
        if record["msg"] == "stepped seeds slowly" and "gather_s" in record
    ]:
        print(
            f"steps over 3 s   {len(steps)}:",
            ", ".join(
                f"{key} {compute_mean(step[key] for step in steps):.1f}"
                for key in ("gather_s", "queue_s", "compute_s", "replicate_s")
            ),
            "; last sum from",
            dict(
                collections.Counter(
                    max(step["gather_s_by_node"], key=step["gather_s_by_node"].get)
                    for step in steps
                    if step["gather_s_by_node"]
                )
            ),
        )
    messages = collections.Counter(
        re.sub(
            r"\d+",
            "N",
            f"{record['msg']}: "
            f"{record.get('cause') or record.get('error') or record.get('code', '')}",
        )[:150].replace("\n", " ")
        for record in logs
        if record["msg"] not in ("published a slow epoch", "stepped seeds slowly")
    )
    for message, count in messages.most_common(8):
        print(f"  {count:5} {message}")


def print_epochs(logs: list[Record]) -> None:
    for record in logs:
        message, prefix = record["msg"], f"{record['second']:5.0f} s  node {record['source']:2}"
        if message == "published a slow epoch":
            steps = " ".join(
                f"{node}:{seconds:.1f}"
                for node, seconds in sorted(
                    record["step_s_by_node"].items(), key=lambda item: item[1]
                )
            )
            print(
                prefix,
                f"epoch {record['epoch']}: {record['update_count']} updates, "
                f"{record['group_count']} groups, {record['held_update_count']} held;",
                f"sum {record['sum_s']:.1f} s; steps {steps}",
            )
        elif message.startswith(
            ("epoch attempt", "publication is", "changed the nodes", "transferring", "resigning")
        ):
            print(
                prefix,
                message,
                record.get("excluded_nodes", ""),
                record.get("error", "").replace("\n", "; ")[:200],
            )
        elif message == "leader elected" and record["leader"] == record["source"]:
            print(prefix, message)


def main() -> None:
    directory = sys.argv[1]
    run, report = (
        json.loads(Path(directory, f"{name}.json").read_text()) for name in ("run", "report")
    )
    samples = [
        json.loads(line) for line in Path(directory, "samples.jsonl").read_text().splitlines()
    ]
    logs, seconds, windows, begin = (
        load_logs(directory, run["start_time"]),
        report["measurements"]["seconds"],
        [],
        0,
    )
    for name, duration in run["phases"]:
        windows.append((name, begin, begin + duration))
        begin += duration
    print(
        "Latency is that of the check-ins that were due in the phase. 'unserved' were dropped or "
        "abandoned."
    )
    print(
        f"{'phase':14} {'uploads/s':>9} {'p50_s':>6} {'p99_s':>6} {'unserved':>8} {'refusals':>8} "
        f"{'epochs':>6} {'failed':>6} {'max_unapplied':>13} {'mean_cores':>10} {'mean_MB/s':>9}"
    )
    for name, begin, end in windows:
        counts = sum(
            (decode_histogram(second["ack_latency"]) for second in seconds[begin:end]),
            collections.Counter(),
        )
        totals = {
            key: sum(second[f"{key}_count"] for second in seconds[begin:end])
            for key in ("acknowledged", "dropped", "abandoned", "refused")
        }
        metrics = [
            collections.Counter(sample["metrics"])
            for sample in samples
            if begin <= sample["second"] <= end and sample.get("metrics") and sample["node"] % 3
        ]
        metrics = metrics or [collections.Counter()]
        versions = [sum_matching(metric, r"^acfl_(catalog_)?version(\{|$)") for metric in metrics]
        unapplied = max(
            sum_matching(metric, "^acfl_accepted_updates_total")
            - sum_matching(metric, "^acfl_applied_updates_total")
            for metric in metrics
        )
        failed_count = sum(
            begin < record["second"] <= end
            and record["msg"] in ("epoch attempt failed", "publication is stalled")
            for record in logs
        )
        rates = compute_rates(samples, begin, end).values()
        print(
            f"{name:14} {totals['acknowledged'] / (end - begin):9.0f} "
            f"{get_percentile(counts, 0.5):6.2f} {get_percentile(counts, 0.99):6.1f}",
            f"{totals['dropped'] + totals['abandoned']:8} {totals['refused']:8} "
            f"{max(versions) - min(versions):6.0f} {failed_count:6} {unapplied:13.0f}",
            f"{compute_mean(rate['cpu_s'] for rate in rates):10.2f} "
            f"{compute_mean(rate['sent_bytes'] for rate in rates) / 1e6:9.1f}",
        )
    print(
        "uploads/s in each 10 s:",
        *(
            sum(second["acknowledged_count"] for second in seconds[index : index + 10]) // 10
            for index in range(0, end, 10)
        ),
    )
    print(
        f"acknowledged={report['acknowledged_count']} applied={report['applied_count']} "
        f"verified={report['verified']} violations={report['violations'][:3]}"
    )
    print(
        f"peak_rss_MB={max(sample.get('rss_bytes', 0) for sample in samples) >> 20} "
        f"peak_disk_MB={max(sample.get('disk_bytes', 0) for sample in samples) >> 20}",
        f"schedule_delay_p99_ms={report['schedule_delay_p99_ms']:.0f} "
        f"exited_nodes={sorted({sample['node'] for sample in samples if 'exit_status' in sample})}",
    )
    if "--details" in sys.argv:
        for window in windows[1:]:
            print_details(*window, samples, logs)
    if "--epochs" in sys.argv:
        print_epochs([record for record in logs if record["second"] <= end])


if __name__ == "__main__":
    main()
