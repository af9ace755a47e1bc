// The table of groups, with its filter and its sort order.

import { createGroupLink, createHtml, createNumberCell, createScale, createSvg, getElement, getGroupColor, setChildren } from "./elements.js";
import { formatDuration, formatGroupLabel, formatLoss, formatNumber, formatPercent } from "./format.js";
import { getReleaseState } from "./release.js";

const BAR_WIDTH = 44;
const LOSS_WIDTH = 64;
// The share of clients worse off than with local training that is shown as a problem.
const MAX_HEALTHY_WORSE_SHARE = 0.5;

// key is a field of a group.
let order = { key: "support", isAscending: false };

export function selectSortKey(key) {
  order = { key, isAscending: key === order.key ? !order.isAscending : key === "id" };
}

// Returns each group with its share of all support, and its size relative to the largest group.
export function computeSizes(groups) {
  const supports = groups.map((group) => group.support);
  const totalSupport = supports.reduce((sum, support) => sum + support, 0) || 1;
  const maxSupport = Math.max(...supports) || 1;
  return groups.map((group) => ({ group, share: group.support / totalSupport, relativeSize: group.support / maxSupport }));
}

export function getFilter() {
  return getElement("group-filter").value.trim().toLowerCase();
}

export function renderTable(groups, endedMatches) {
  const { key, isAscending } = order;
  for (const button of document.querySelectorAll("[data-sort-key]")) {
    button.parentElement.ariaSort = button.dataset.sortKey === key ? (isAscending ? "ascending" : "descending") : null;
  }
  const isMatch = (label) => formatGroupLabel(label).toLowerCase().includes(getFilter());
  // A group without a value is last in both directions.
  const entries = computeSizes(groups).filter(({ group }) => isMatch(group))
    .sort(({ group: a }, { group: b }) => (a[key] === null) - (b[key] === null) || (a[key] - b[key]) * (isAscending ? 1 : -1));
  const toLossX = createScale(groups.flatMap((group) => [group.served_loss, group.local_loss]).filter(Number.isFinite), 4, LOSS_WIDTH - 4);
  setChildren("groups", [...entries.map((entry) => createRow(entry, toLossX)), ...endedMatches.filter(isMatch).map(createEndedRow)]);
}

function createGroupCell(label) {
  const state = getReleaseState(label);
  const tags = [["held", "paused"].includes(state) && state, label.pinned && "pinned", label.transition && "in transition"].filter(Boolean);
  const note = tags.join(", ") || (label.locales?.[0].locale ?? "");
  return createHtml("td", {}, createHtml("div", { class: "group-cell" }, createGroupLink(label), createHtml("small", { class: state === "held" ? "bad" : "" }, note)));
}

function createEndedRow(label) {
  return createHtml("tr", {}, createGroupCell(label), createHtml("td", { class: "muted", colspan: 8 }, "merged or retired"));
}

function createRow({ group, share, relativeSize }, toLossX) {
  const bar = createSvg("svg", { class: "optional", width: BAR_WIDTH, height: 10 },
    createSvg("rect", { width: Math.max(2, BAR_WIDTH * relativeSize), height: 10, rx: 2, fill: getGroupColor(group.id) }));
  return createHtml("tr", {},
    createGroupCell(group),
    createHtml("td", {}, bar, formatPercent(share)),
    createNumberCell(formatNumber(group.applied_update_count), "optional"),
    createNumberCell(formatLoss(group.served_loss)),
    createHtml("td", { class: "optional" }, createLossComparison(group, toLossX)),
    createNumberCell(formatLoss(group.local_loss)),
    createNumberCell(formatPercent(group.worse_than_local_share), group.worse_than_local_share > MAX_HEALTHY_WORSE_SHARE ? "bad" : ""),
    createNumberCell(formatDuration(group.mean_staleness_s), "optional"),
    createNumberCell(formatDuration(group.idle_s), "optional"));
}

function createLossComparison({ served_loss: servedLoss, local_loss: localLoss }, toX) {
  if (servedLoss === null || localLoss === null) return "";
  return createSvg("svg", { class: `loss ${servedLoss <= localLoss ? "good" : "bad"}`, width: LOSS_WIDTH, height: 10 },
    createSvg("line", { x1: toX(servedLoss), x2: toX(localLoss), y1: 5, y2: 5 }),
    createSvg("circle", { class: "local", cx: toX(localLoss), cy: 5, r: 3 }),
    createSvg("circle", { class: "served", cx: toX(servedLoss), cy: 5, r: 4 }));
}
