// The overview's key figures, each with its values since the page was opened.

import { isAnsweringClients } from "./cluster.js";
import { createHtml, createScale, createSvg, createTile, setChildren } from "./elements.js";
import { formatDuration, formatNumber } from "./format.js";
import { computeQuantile } from "./metrics.js";
import { needsAttention } from "./release.js";

// Rates and quantiles cover this many polling intervals.
const WINDOW_LENGTH = 5;

// groups is null until it has been read.
export function renderTiles(readings, groups) {
  const series = readings.map((_, index) => computeFigures(readings.slice(Math.max(0, index - WINDOW_LENGTH), index + 1)));
  const { status, metrics } = readings.at(-1);
  const formatRate = (rate) => `${formatNumber(rate, { maximumFractionDigits: rate < 10 ? 1 : 0 })} /s`;
  const tiles = [
    ["Groups", "groupCount", formatNumber, `${formatNumber(status.event_count)} events`],
    ["Clients", "clientCount", formatNumber, "have uploaded an update"],
    ["Throughput", "throughput", formatRate, `${formatNumber(status.applied_update_count)} updates applied`],
    ["Upload latency, p99", "tailLatency", formatDuration, `median ${formatDuration(series.at(-1).medianLatency)}, this node, all tasks`],
    ["Backlog", "backlog", formatNumber, `publication delay ${formatDuration(metrics.publicationDelay)}`],
    ["Refused clients", "refusalRate", formatRate, "429 and 503, this node, all tasks"],
  ].map(([label, key, format, note]) =>
    createTile(label, format(series.at(-1)[key]), note, createSparkline(series.map((figures) => figures[key]).filter(Number.isFinite))));
  setChildren("tiles", [...tiles, createAttentionTile(groups), ...status.privacy ? [createPrivacyTile(status.privacy)] : []]);
}

function createAttentionTile(groups) {
  const groupCount = groups?.filter(needsAttention).length;
  return createTile("Need attention", formatNumber(groupCount), "groups that diverge, fail, await approval or trail local training ",
    groupCount > 0 ? createHtml("button", { id: "list-attention", class: "plain" }, "List them") : "");
}

function createPrivacyTile({ spent_epsilon, epsilon, window }) {
  const spent = formatNumber(spent_epsilon, { maximumFractionDigits: 2, roundingMode: "ceil" });
  return createTile("Differential privacy", `ε ${spent} spent`, `at most ${epsilon} in 30 days; window ${formatNumber(window)}`);
}

function computeRate(readings, getCount) {
  const [first, last] = [readings[0], readings.at(-1)];
  return first === last ? NaN : Math.max(0, getCount(last) - getCount(first)) / (last.time - first.time);
}

function computeFigures(readings) {
  const { status, metrics } = readings.at(-1);
  const computeLatency = (quantile) => computeQuantile(quantile, readings[0].metrics.uploadBuckets, metrics.uploadBuckets);
  // The count of a node that is not serving can be behind, and its rise is then not traffic.
  const servingReadings = readings.slice(readings.findLastIndex((reading) => !isAnsweringClients(reading.status)) + 1);
  return {
    groupCount: status.group_count,
    clientCount: status.client_count,
    throughput: computeRate(servingReadings, (reading) => reading.status.accepted_update_count),
    tailLatency: computeLatency(0.99),
    medianLatency: computeLatency(0.5),
    backlog: status.accepted_update_count - status.applied_update_count - status.discarded_update_count,
    refusalRate: computeRate(readings, (reading) => reading.metrics.refusalCount),
  };
}

function createSparkline(values) {
  const chart = createSvg("svg", { viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true });
  if (values.length < 2) return chart;
  const toY = createScale([0, Number.EPSILON, ...values], 30, 0);
  const points = values.map((value, index) => `${100 * index / (values.length - 1)},${toY(value)}`).join(" ");
  chart.append(createSvg("polygon", { points: `0,30 ${points} 100,30` }), createSvg("polyline", { points }));
  return chart;
}
