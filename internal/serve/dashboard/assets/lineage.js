// The lineage chart: one row for each group, from its split to its merge or retirement.

import { createScale, createSvg, getElement, getGroupColor, getGroupUrl, listTicks, measureLabel, setChildren } from "./elements.js";
import { createEventMarker } from "./events.js";
import { formatDuration, formatGroupLabel } from "./format.js";

const CHART = { left: 20, labelMargin: 6, maxLabelLength: 20, minRowHeight: 18, maxRowHeight: 28, tickSpacing: 100 };
// Row heights relative to a live group's. Most initial seeds retire, and must not take the height of the other rows.
const ROW_WEIGHTS = { live: 1, merge: 0.4, retire: 0.06 };

// Returns each group's lifetime, in an order that puts a group beside its successor or, if it is
// live, beside its parent. start and end are undefined where they lie outside the events.
function computeLifetimes(changes, groups) {
  const lifetimes = new Map();
  const getLifetime = (id) => lifetimes.get(id) ?? lifetimes.set(id, { id, fate: "live" }).get(id);
  for (const { type, group, successor, child, task_time_s: time } of changes) {
    getLifetime(group);
    if (child) Object.assign(getLifetime(child), { start: time, neighbor: group });
    if (successor) Object.assign(getLifetime(group), { end: time, fate: type, neighbor: getLifetime(successor).id });
  }
  for (const group of groups) getLifetime(group.id);
  const dependents = Map.groupBy(lifetimes.values(), (lifetime) => lifetime.neighbor);
  const ordered = new Set();
  const visitLifetime = (lifetime) => {
    if (ordered.has(lifetime)) return;
    ordered.add(lifetime);
    (dependents.get(lifetime.id) ?? []).toSorted((a, b) => (a.end ?? Infinity) - (b.end ?? Infinity) || b.id - a.id).forEach(visitLifetime);
  };
  // A parent that was merged into its child forms a cycle with no root, so every group is a start.
  [...dependents.get(undefined) ?? [], ...lifetimes.values()].forEach(visitLifetime);
  return [...ordered];
}

// The chart's height exceeds availableHeight, and its container scrolls, if the labels need it.
function computeRowPositions(lifetimes, availableHeight) {
  const totalWeight = lifetimes.reduce((sum, { fate }) => sum + ROW_WEIGHTS[fate], 0);
  const rowHeight = Math.max(CHART.minRowHeight, Math.min(CHART.maxRowHeight, Math.floor(availableHeight / totalWeight)));
  let height = 0;
  const rowY = new Map(lifetimes.map(({ id, fate }) => {
    height += ROW_WEIGHTS[fate] * rowHeight;
    return [id, height - ROW_WEIGHTS[fate] * rowHeight / 2];
  }));
  return { rowY, height };
}

export function renderLineage(events, groups) {
  const chart = getElement("lineage");
  const changes = events.flatMap((event) => event.parts ?? [event]).filter((event) => event.child || event.successor);
  const lifetimes = computeLifetimes(changes, groups);
  const { rowY, height } = computeRowPositions(lifetimes, chart.parentElement.clientHeight);
  chart.setAttribute("height", height);
  const labels = new Map([...changes.flatMap((event) => event.labels ?? []), ...groups].map((label) => [label.id, label]));
  const formatLabel = (id, maxLength) => formatGroupLabel(labels.get(id) ?? { id }, maxLength);
  const labelWidth = Math.max(CHART.left, ...groups.map(({ id }) => measureLabel(formatLabel(id, CHART.maxLabelLength))));
  const right = chart.clientWidth - labelWidth - 2 * CHART.labelMargin;
  const startTime = events[0]?.sequence > 1 ? events[0].task_time_s : 0;
  // The scale ends at the last change. The margin after it stands for the time since then.
  const lastTime = Math.max(startTime + 1, changes.at(-1)?.task_time_s ?? 0);
  const endTime = startTime + (lastTime - startTime) * 1.2;
  const toX = createScale([startTime, endTime], CHART.left, right);

  const ticks = changes.length > 0 ? listTicks(startTime, lastTime, Math.max(1, Math.floor(toX(lastTime) / CHART.tickSpacing)))
    .filter((time) => right - toX(time) >= CHART.tickSpacing / 2 + CHART.left) : [];
  setChildren("lineage-axis", changes.length > 0
    ? [...ticks.map((time) => createSvg("text", { x: toX(time), y: "50%" }, formatDuration(time))), createSvg("text", { x: right, y: "50%" }, "… now")]
    : [createSvg("text", { x: "50%", y: "50%" }, "No merge, split or retirement is among the listed events.")]);
  const grid = ticks.map((time) => createSvg("line", { class: "grid", x1: toX(time), x2: toX(time), y1: 0, y2: height }));
  const rows = lifetimes.map(({ id, fate, start = startTime, end = endTime }) => createSvg("a", { href: getGroupUrl(id) },
    createSvg("title", {}, `group ${formatLabel(id)}`),
    createSvg("path", { class: fate === "live" ? "lifetime" : "lifetime ended", stroke: getGroupColor(id), d: `M${toX(start)} ${rowY.get(id)}H${toX(end)}` }),
    fate === "live" ? createSvg("text", { class: "label start", x: right + CHART.labelMargin, y: rowY.get(id) }, formatLabel(id, CHART.maxLabelLength)) : ""));
  const links = changes.map((event) => createSvg("path", {
    class: `link ${event.type}`,
    d: `M${toX(event.task_time_s)} ${rowY.get(event.group)}V${rowY.get(event.child ?? event.successor)}`,
  }));
  const markers = changes.map((event) => createEventMarker(event, toX(event.task_time_s), rowY.get(event.child ?? event.group)));
  setChildren("lineage", [...grid, ...links, ...rows, ...markers]);
}
