"""Markdown tables that compare the methods."""

from collections.abc import Iterable, Sequence
from itertools import pairwise
from statistics import fmean

import numpy as np

from neural_benchmark.report import Evaluation, Report


def find_update_count(curve: Sequence[Evaluation], target_loss: float) -> float | None:
    """Return the update count at which curve, interpolated linearly, first reaches target_loss."""
    if curve[0]["mean_loss"] <= target_loss:
        return curve[0]["update_count"]
    for start, end in pairwise(curve):
        if end["mean_loss"] <= target_loss:
            fraction = (start["mean_loss"] - target_loss) / (start["mean_loss"] - end["mean_loss"])
            return start["update_count"] + fraction * (end["update_count"] - start["update_count"])
    return None


def format_summary(reports: Sequence[Report]) -> str:
    """Return tables of the means over seeds. Comparisons with FedAdam list each seed."""
    methods = {
        method: [report for report in reports if report["method"] == method]
        for method in sorted({report["method"] for report in reports})
    }
    regions = list(reports[0]["fine_tuned"]["region_losses"])
    longest_curve = max((report["curve"] for report in reports), key=len)
    fedadam_reports = {report["seed"]: report for report in methods.get("fedadam", ())}
    losses = [["Test loss", "Mean", "Range of seeds", *regions]]
    curves = [["Mean loss after updates", *(str(point["update_count"]) for point in longest_curve)]]
    comparisons = [["Method", "Groups", "ARI", "Updates to FedAdam's loss", "Regions ahead"]]
    excesses = [["Worst served loss", "Any region, each seed", *regions]]
    for method, runs in methods.items():
        served = [run["curve"][-1] for run in runs]
        losses.append([method, *_format_losses(served)])
        losses.append([f"{method}, fine-tuned", *_format_losses([r["fine_tuned"] for r in runs])])
        if served[0]["update_count"] == 0:
            continue
        excesses += _format_excesses(method, runs)
        days = zip(*(run["curve"] for run in runs), strict=True)
        curves.append([method, *(_format_losses(evaluations)[0] for evaluations in days)])
        cells = [_compare_run(run, fedadam_reports.get(run["seed"])) for run in runs]
        comparisons.append([method, *(", ".join(column) for column in zip(*cells, strict=True))])
    return "\n\n".join(map(_format_table, (losses, excesses, curves, comparisons)))


def _format_losses(evaluations: Sequence[Evaluation]) -> list[str]:
    means = [evaluation["mean_loss"] for evaluation in evaluations]
    region_means = (
        fmean(evaluation["region_losses"][region] for evaluation in evaluations)
        for region in evaluations[0]["region_losses"]
    )
    return [f"{value:.3f}" for value in (fmean(means), max(means) - min(means), *region_means)]


def _format_excesses(method: str, runs: Sequence[Report]) -> list[list[str]]:
    """Return two rows, in which each region has its maximum over runs."""
    timelines = [run["timelines"].values() for run in runs]
    rows = []
    for label, values in (
        ("above its best", np.array([[item["above_best"] for item in run] for run in timelines])),
        ("above the base", np.array([[item["above_base"] for item in run] for run in timelines])),
    ):
        seeds = ", ".join(f"{value:.3f}" for value in values.max(axis=1))
        rows.append(
            [f"{method}, {label}", seeds, *(f"{value:.3f}" for value in values.max(axis=0))]
        )
    return rows


def _compare_run(run: Report, fedadam: Report | None) -> list[str]:
    final = run["curve"][-1]
    cells = [str(final["group_count"]), f"{final['adjusted_rand_index']:.2f}"]
    if fedadam is None or fedadam is run:
        return [*cells, "-", "-"]
    update_count = find_update_count(run["curve"], fedadam["curve"][-1]["mean_loss"])
    share = "never" if update_count is None else f"{update_count / final['update_count']:.0%}"
    losses, rival_losses = (report["fine_tuned"]["region_losses"] for report in (run, fedadam))
    ahead_count = sum(losses[region] < rival_losses[region] for region in losses)
    return [*cells, share, f"{ahead_count}/{len(losses)}"]


def _format_table(rows: Iterable[list[str]]) -> str:
    header, *body = rows
    return "\n".join(f"| {' | '.join(row)} |" for row in (header, ["---"] * len(header), *body))
