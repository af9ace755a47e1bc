// The release check: alarms for held and paused groups, and one group's last trial.

import { createGroupLink, createHtml } from "./elements.js";
import { formatNumber, formatPercent, formatStatistic } from "./format.js";

const MAX_LINK_COUNT = 8;

// A node of 0.2.0 behind the same load balancer sends no release.
export function getReleaseState(group) {
  return group.release?.state;
}

export function addReleaseAlarms(groups, addAlarm) {
  const groupsByState = Map.groupBy(groups, getReleaseState);
  for (const state of ["held", "paused"]) {
    // A group whose candidate diverged, or awaits approval, comes first.
    const needsOperator = ({ release }) => state === "held" ? release.reset_count > 0 : Boolean(release.approvable);
    const members = groupsByState.get(state)?.toSorted((a, b) => needsOperator(b) - needsOperator(a));
    if (!members) continue;
    const severity = state === "held" && needsOperator(members[0]) ? "error" : "warning";
    const links = members.slice(0, MAX_LINK_COUNT).flatMap((group) => [", ", createGroupLink(group)]).slice(1);
    addAlarm(severity, `Releases are ${state} in ${members.length} of ${groups.length} groups:`,
      ...links, members.length > MAX_LINK_COUNT ? " and others" : "", members.length > 1 ? ". In the first: " : ". ", members[0].release.reason);
  }
}

export function describeRelease({ state, reason, last_trial: trial }) {
  const paragraphs = [createHtml("p", {}, createHtml("b", { class: state === "held" ? "bad" : "" }, `${state}: `), reason)];
  if (!trial) return paragraphs;
  const point = trial.fraction > 0 && trial.fraction < 1 ? `${formatPercent(trial.fraction)} of the way to the candidate` : "The candidate";
  return [...paragraphs, createHtml("p", { class: "muted" },
    `Last trial, at version ${trial.version}: ${trial.verdict}. ${point} changed the held-out loss of ${formatNumber(trial.client_count)} clients ` +
    `by ${formatStatistic(trial.loss_change)} ± ${formatStatistic(trial.standard_error)}.`)];
}
