// The page of one group, which may be live, merged or retired.

import { createGroupLink, createHtml, createNumberCell, createTile, getElement, setChildren } from "./elements.js";
import { renderEvents } from "./events.js";
import { formatDuration, formatGroupId, formatLoss, formatNumber, formatPercent, formatStaleness, formatStatistic, formatTime } from "./format.js";
import { renderLossChart } from "./loss.js";
import { describeRelease } from "./release.js";
import { computeSizes } from "./table.js";

// selection is null until the group has been read.
export function renderGroupPage(selection, groups) {
  const history = selection?.history;
  const live = history && !history.successor && computeSizes(groups).find(({ group }) => group.id === selection.id);
  getElement("group-details").hidden = !history;
  getElement("rename").hidden = getElement("group-tiles").hidden = !live;
  getElement("release-panel").hidden = !live;
  if (live) setChildren("release", describeRelease(live.group));
  setChildren("group-state", history ? describeState(selection, live?.group) : []);
  if (!history) return setChildren("group-title", [selection ? `Group ${selection.reference} does not exist in this cluster` : "Waiting for the group's data"]);

  setChildren("group-title", [`Group ${formatGroupId(history.group)} `, createHtml("bdi", {}, history.group.name ?? "")]);
  getElement("remove-name").hidden = !history.group.name;
  if (live) setChildren("group-tiles", createTiles(live));
  renderLossChart(history.samples, selection.events);
  renderEvents("group-events", selection.events);
  setChildren("releases", history.releases.toReversed().map(createReleaseRow));
  setChildren("checkpoints", (live?.group?.checkpoints ?? []).toReversed().map(({ version, merged_label: merged }) =>
    createHtml("li", {}, `version ${version}`, ...merged ? [", before it took over group ", createGroupLink(merged)] : [])));
}

function describeState({ id, history, events }, group) {
  const origin = events.flatMap((event) => event.parts ?? [event]).find((event) => event.child === id);
  const ending = events.some((event) => event.group === id && event.type === "merge") ? "Merged" : "Retired";
  const outcome = `${history.restored_as ? ", then restored" : ""}; its clients are now served by group `;
  return [
    ...history.successor ? [ending, outcome, createGroupLink(history.restored_as ?? history.successor)] : [group?.pinned ? "Live, pinned" : "Live"],
    ...describeOrigin(origin),
    group?.transition ? ` · in transition: ${group.transition.migrated_client_count} of ${group.transition.required_client_count} required clients have migrated` : "",
    ...(group?.locales ?? []).map(({ locale, share }) => ` · ${locale} ${formatPercent(share)}`),
    history.group.short_id ? ` · full ID ${id}` : "",
  ];
}

// split is the event that created the group, if any.
function describeOrigin(split) {
  if (!split) return [" · an initial seed"];
  const id = split.evidence?.restored_group;
  if (!id) return [" · split from group ", createGroupLink(split.labels[0])];
  return [" · restored from group ", createGroupLink(split.labels.find((label) => label.id === id) ?? { id })];
}

function createTiles({ group, share }) {
  return [
    createTile("Size", formatPercent(share), `about ${formatNumber(group.active_client_count)} active clients`),
    createTile("Updates", formatNumber(group.applied_update_count), `idle for ${formatDuration(group.idle_s)}`),
    createTile("Served loss", formatLoss(group.served_loss), `local training ${formatLoss(group.local_loss)}`),
    createTile("Worse off", formatPercent(group.worse_than_local_share), "than with local training"),
    createTile("Staleness", formatStaleness(group), "from check-in to upload"),
    createTile("Step size", formatStatistic(group.step_size || null), "times the mean delta"),
    createTile("Clipped", formatPercent(group.clipped_share), `${formatPercent(group.excluded_share)} excluded`),
    createTile("Buffered", formatNumber(group.unreleased_update_count), "updates that no candidate has yet"),
    ...group.upload_interval_s ? [createTile("Paced", formatDuration(group.upload_interval_s), "between a client's updates")] : [],
    ...Object.entries(group.metrics ?? {}).map(([name, { mean, standard_error: error, client_count: count }]) =>
      createTile(name, formatStatistic(mean), `± ${formatStatistic(error)}, ${formatNumber(count)} clients`)),
    ...Object.entries(group.failure_shares ?? {}).map(([reason, share]) =>
      createTile("Failed rounds", formatPercent(share), `in ${reason}`)),
  ];
}

function createReleaseRow(release) {
  return createHtml("tr", {},
    createHtml("td", { class: "optional" }, formatNumber(release.release_count)),
    createHtml("td", {}, formatTime(release.time)),
    createNumberCell(`${release.version}`),
    createNumberCell(formatNumber(release.applied_update_count), "optional"),
    createNumberCell(formatLoss(release.served_loss)));
}
