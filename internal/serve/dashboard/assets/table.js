// The table of groups, with its filter and its sort order.

import { createGroupLink, createHtml, createNumberCell, createScale, createSvg, getElement, getGroupColor, setChildren } from "./elements.js";
import { formatDuration, formatGroupId, formatGroupLabel, formatLoss, formatNumber, formatPercent, formatStaleness, formatStatistic } from "./format.js";
import { isWorseThanLocal, needsAttention } from "./release.js";

const BAR_WIDTH = 44;
const LOSS_WIDTH = 64;

// key is a field of a group.
let order = { key: "fleet_share", isAscending: false };
// The index of each group's row in the last rendering.
let rowIndexes = new Map();

export function selectSortKey(key) {
  order = { key, isAscending: key === order.key ? !order.isAscending : key === "id" };
}

// Returns each group with its share of the fleet, and its size relative to the largest group.
export function computeSizes(groups) {
  const maxShare = Math.max(...groups.map((group) => group.fleet_share)) || 1;
  return groups.map((group) => ({ group, share: group.fleet_share, relativeSize: group.fleet_share / maxShare }));
}

// Events name a group as "group 12", so that selects the ID.
export function getFilter() {
  return getElement("group-filter").value.trim().toLowerCase().replace(/^group\s+(?=(r\d+\.)?\d+$)/, "");
}

export function renderTable(groups, endedMatches) {
  const { key, isAscending } = order;
  for (const button of document.querySelectorAll("[data-sort-key]")) {
    button.parentElement.ariaSort = button.dataset.sortKey === key ? (isAscending ? "ascending" : "descending") : null;
  }
  const [filter, state] = [getFilter(), getElement("state-filter").value];
  const isMatch = (label) => formatGroupLabel(label).toLowerCase().includes(filter);
  const isExactMatch = (label) => filter !== "" && [formatGroupId(label), label.name?.toLowerCase()].includes(filter);
  const hasState = (group) => state === "" || (state === "attention" ? needsAttention(group) : group.release.state === state);
  // The rows under the pointer keep their order, so that a click opens the intended group.
  const getHeldIndex = ({ id }) => getElement("groups").matches(":hover") ? rowIndexes.get(id) ?? rowIndexes.size : 0;
  // A group without a value is last in both directions.
  const entries = computeSizes(groups).filter(({ group }) => isMatch(group) && hasState(group))
    .sort(({ group: a }, { group: b }) =>
      getHeldIndex(a) - getHeldIndex(b) || (a[key] === null) - (b[key] === null) || (a[key] - b[key]) * (isAscending ? 1 : -1));
  rowIndexes = new Map(entries.map(({ group }, index) => [group.id, index]));
  const toLossX = createScale(groups.flatMap((group) => [group.served_loss, group.local_loss]).filter(Number.isFinite), 4, LOSS_WIDTH - 4);
  const metricNames = [...new Set(groups.flatMap((group) => Object.keys(group.metrics ?? {})))].sort();
  document.querySelectorAll("th.metric").forEach((heading) => heading.remove());
  getElement("groups").parentElement.tHead.rows[0].append(...metricNames.map((name) => createHtml("th", { class: "metric number optional" }, name)));
  const rows = [
    ...entries.map((entry) => ({ label: entry.group, row: createRow(entry, toLossX, metricNames) })),
    ...(state === "" ? endedMatches : []).filter(isMatch).map((label) => ({ label, row: createEndedRow(label) })),
  ];
  setChildren("groups", rows.sort((a, b) => isExactMatch(b.label) - isExactMatch(a.label)).map(({ row }) => row));
}

function createGroupCell(label) {
  const state = label.release?.state; // An ended group has no release.
  const tags = [["held", "paused"].includes(state) && state, label.pinned && "pinned", label.transition && "in transition"].filter(Boolean);
  const note = tags.join(", ") || (label.locales?.[0].locale ?? "");
  return createHtml("td", {}, createHtml("div", { class: "group-cell" }, createGroupLink(label),
    createHtml("small", { class: state && needsAttention(label) ? "bad" : "" }, note)));
}

function createEndedRow(label) {
  return createHtml("tr", {}, createGroupCell(label), createHtml("td", { class: "muted", colspan: 8 }, "merged or retired"));
}

function createRow({ group, share, relativeSize }, toLossX, metricNames) {
  const bar = createSvg("svg", { class: "optional", width: BAR_WIDTH, height: 10 },
    createSvg("rect", { width: Math.max(2, BAR_WIDTH * relativeSize), height: 10, rx: 2, fill: getGroupColor(group.id) }));
  return createHtml("tr", {},
    createGroupCell(group),
    createHtml("td", {}, bar, formatPercent(share)),
    createNumberCell(formatNumber(group.applied_update_count), "optional"),
    createNumberCell(formatLoss(group.served_loss)),
    createHtml("td", { class: "optional" }, createLossComparison(group, toLossX)),
    createNumberCell(formatLoss(group.local_loss)),
    createNumberCell(formatPercent(group.worse_than_local_share), isWorseThanLocal(group) ? "bad" : ""),
    createNumberCell(formatStaleness(group), "optional"),
    createNumberCell(formatDuration(group.idle_s), "optional"),
    ...metricNames.map((name) => createNumberCell(formatStatistic(group.metrics?.[name]?.mean), "optional")));
}

function createLossComparison({ served_loss: servedLoss, local_loss: localLoss }, toX) {
  if (servedLoss === null || localLoss === null) return "";
  return createSvg("svg", { class: `loss ${servedLoss <= localLoss ? "good" : "bad"}`, width: LOSS_WIDTH, height: 10 },
    createSvg("line", { x1: toX(servedLoss), x2: toX(localLoss), y1: 5, y2: 5 }),
    createSvg("circle", { class: "local", cx: toX(localLoss), cy: 5, r: 3 }),
    createSvg("circle", { class: "served", cx: toX(servedLoss), cy: 5, r: 4 }));
}
