// The release check: the groups that need attention, their alarms, and one group's last trial.

import { createGroupLink, createHtml } from "./elements.js";
import { formatNumber, formatPercent, formatStatistic } from "./format.js";
import { formatCommand } from "./task.js";

const MAX_LINK_COUNT = 8;
// The share of clients worse off than with local training, or of failed rounds, that is shown as a problem.
const MAX_HEALTHY_SHARE = 0.5;

// A group that has converged is held too, and needs nothing.
function isDiverging({ release }) {
  return release.reset_count > 0;
}

function isFailing(group) {
  return Object.values(group.failure_shares ?? {}).reduce((sum, share) => sum + share, 0) > MAX_HEALTHY_SHARE;
}

export function isWorseThanLocal(group) {
  return group.worse_than_local_share > MAX_HEALTHY_SHARE;
}

export function needsAttention(group) {
  return isDiverging(group) || isFailing(group) || Boolean(group.release.approvable) || isWorseThanLocal(group);
}

export function addReleaseAlarms(groups, addAlarm) {
  const addGroupAlarm = (severity, title, members, action) => {
    if (members.length === 0) return;
    const links = members.slice(0, MAX_LINK_COUNT).flatMap((group) => [", ", createGroupLink(group)]).slice(1);
    addAlarm(severity, `${title} in ${members.length} of ${groups.length} groups:`,
      ...links, members.length > MAX_LINK_COUNT ? " and others" : "", `. ${action}`);
  };
  const paused = groups.filter(({ release }) => release.state === "paused");
  addGroupAlarm("error", "Candidates diverge", groups.filter(isDiverging),
    "Clients keep the last checked model. Check recent changes to client_config and to the clients' training.");
  addGroupAlarm("error", "Most rounds fail", groups.filter(isFailing), "Each group's page has the reasons.");
  addGroupAlarm("warning", "A model awaits approval", paused.filter(({ release }) => release.approvable),
    `Serve it with "${formatCommand("release approve --group GROUP")}".`);
  addGroupAlarm("warning", "Releases are paused", paused, `They continue after "${formatCommand("release resume")}".`);
}

export function describeRelease(group) {
  const { state, reason, last_trial: trial } = group.release;
  const paragraphs = [createHtml("p", {}, createHtml("b", { class: isDiverging(group) ? "bad" : "" }, `${state}: `), reason)];
  if (!trial) return paragraphs;
  const point = trial.fraction > 0 && trial.fraction < 1 ? `${formatPercent(trial.fraction)} of the way to the candidate` : "The candidate";
  return [...paragraphs, createHtml("p", { class: "muted" },
    `Last trial, at version ${trial.version}: ${trial.verdict}. ${point} changed the held-out loss of ${formatNumber(trial.client_count)} clients ` +
    `by ${formatStatistic(trial.loss_change)} ± ${formatStatistic(trial.standard_error)}.`)];
}
