// Polls the node that served this page, and renders the view that the URL selects.

import { requestJson, requestPath, TOKEN_KEY } from "./api.js";
import { ClusterData, isAnsweringClients } from "./cluster.js";
import { getElement } from "./elements.js";
import { renderEvents, toggleEvidence } from "./events.js";
import { renderGroupPage } from "./group.js";
import { renderAlarms, renderHeader } from "./health.js";
import { renderLineage } from "./lineage.js";
import { renderMap } from "./map.js";
import { parseMetrics } from "./metrics.js";
import { resetRenameForm, submitRename } from "./rename.js";
import { getFilter, renderTable, selectSortKey } from "./table.js";
import { clusterUrl, formatCommand, openSelectedTask, renderTaskSelector, taskName } from "./task.js";
import { renderTiles } from "./tiles.js";

const POLL_INTERVAL_MS = 2000;

let cluster = new ClusterData();
// The messages of the last poll: nodeError if the status request failed, queryError if a later request failed.
let errors = {};
let isSignInRequired = false;
let tasks = [];
// The refusal of the status, while the task in the URL does not exist or has an invalid name.
let taskError = null;
// The scroll positions of the page and of its lists when the overview was left.
let overviewPositions = new Map();
// Ends the wait between two polls.
let wakeUp = Promise.withResolvers();

// Returns the ID, short ID or name in the URL, or "" on the overview.
function getSelectedGroup() {
  const reference = location.hash.match(/^#group\/(.+)$/)?.[1] ?? "";
  try {
    return decodeURIComponent(reference);
  } catch {
    return reference; // A typed name can contain a literal "%".
  }
}

function selectView() {
  if (isSignInRequired) return "sign-in";
  if (taskError) return taskError.code === "task_not_found" ? "no-task" : "invalid-task";
  if (cluster.status?.task_id) return getSelectedGroup() ? "group-page" : "overview";
  // A node that is not serving may not have received the task yet.
  return isAnsweringClients(cluster.status) ? "no-task" : null;
}

function renderPage() {
  const { status, groups, events } = cluster;
  const view = selectView();
  for (const element of document.querySelectorAll("main > *")) element.hidden = element.id !== view;
  getElement("sign-out").hidden = !sessionStorage.getItem(TOKEN_KEY);
  renderAlarms(cluster, errors);
  renderTaskSelector(tasks);
  for (const id of ["summary", "nodes"]) getElement(id).hidden = Boolean(taskError);
  getElement("invalid-task-reason").textContent = taskError?.message ?? "";
  if (!status) return;
  document.body.classList.toggle("outdated", Boolean(errors.nodeError || errors.queryError) || !isAnsweringClients(status));
  renderHeader(status, Boolean(errors.nodeError));
  if (view === "group-page") renderGroupPage(cluster.selection?.reference === getSelectedGroup() ? cluster.selection : null, groups ?? []);
  if (view !== "overview") return;
  getElement("no-updates").hidden = status.accepted_update_count > 0 || Boolean(status.ended);
  getElement("group-origin").textContent = status.predecessor ? `The groups below come from task "${status.predecessor}".`
    : "The groups below are the initial seeds; most retire once clients report.";
  renderTiles(cluster.readings, groups);
  getElement("group-panels").hidden = !groups;
  if (!groups) return;
  renderTable(groups, cluster.endedMatches);
  renderMap(groups);
  renderLineage(events, groups);
  renderEvents("events", events);
  getElement("older-events").hidden = !(events[0]?.sequence > 1);
}

// If a majority is reachable and has no leader, only the other nodes know why.
function requestStatus() {
  const { leader_id: leader, members = [] } = cluster.status ?? {};
  const isLeaderless = !leader && 2 * members.filter((member) => member.reachable).length > members.length;
  return requestJson(isLeaderless ? "/v1/status?probe_members=true" : "/v1/status");
}

async function refreshCluster() {
  // The status and the metrics are the node's own, so they stay current without a quorum.
  const [status, metrics] = await Promise.all([requestStatus(), requestPath("/metrics").then((reply) => reply.text())]);
  taskError = null;
  if (!cluster.isSameTask(status)) cluster = new ClusterData();
  cluster.addReading(status, parseMetrics(metrics));
  const canQuery = status.task_id && isAnsweringClients(status);
  errors = canQuery ? { queryError: errors.queryError } : {};
  if (!canQuery) return;
  renderPage();
  const group = getSelectedGroup();
  const requests = group ? [cluster.refreshSelection(group)] : [cluster.refreshEvents(), cluster.refreshEndedMatches(getFilter())];
  const results = await Promise.allSettled([cluster.refreshGroups(), ...requests]);
  errors.queryError = results.find((result) => result.reason)?.reason.message;
}

// The last list stays while the node has no quorum, which has its own alarm.
async function refreshTasks() {
  tasks = await requestJson("/v1/tasks").then((list) => list.tasks, () => tasks);
  renderTaskSelector(tasks);
}

function requestToken(error) {
  const cause = error.status === 403 ? "That is a client's token or the backup token." : "This cluster does not accept that token.";
  getElement("sign-in-error").textContent = sessionStorage.getItem(TOKEN_KEY) ? `${cause} Enter the content of operator/viewer-token or operator/admin-token.` : "";
  sessionStorage.removeItem(TOKEN_KEY);
  [cluster, errors, isSignInRequired] = [new ClusterData(), {}, true];
  renderPage();
  getElement("token").focus();
}

async function pollNode() {
  for (;;) {
    wakeUp = Promise.withResolvers();
    try {
      if (!isSignInRequired) await Promise.all([refreshCluster(), refreshTasks()]);
    } catch (error) {
      taskError = ["task_not_found", "invalid_request"].includes(error.code) ? error : null;
      errors = taskError ? {} : { nodeError: error.message };
      if (taskError) cluster = new ClusterData();
      if (error.isTokenRefused) requestToken(error);
    }
    renderPage();
    setTimeout(wakeUp.resolve, POLL_INTERVAL_MS);
    await wakeUp.promise;
  }
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem(TOKEN_KEY, getElement("token").value.trim());
  event.target.reset();
  isSignInRequired = false;
  wakeUp.resolve();
});
getElement("task").addEventListener("change", openSelectedTask);
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
getElement("group-filter").addEventListener("input", () => wakeUp.resolve());
for (const listId of ["events", "group-events"]) {
  getElement(`newer-${listId}`).addEventListener("click", () => {
    getElement(listId).closest(".scroll").scrollTop = 0;
    renderPage();
  });
}
getElement("rename").addEventListener("submit", async (event) => {
  event.preventDefault();
  await submitRename(cluster.selection.id, event.submitter.id === "remove-name");
  wakeUp.resolve();
});
getElement("older-events").addEventListener("click", () => {
  cluster.addEventPage();
  wakeUp.resolve();
});
document.addEventListener("click", ({ target }) => {
  const { sequence, sortKey } = target.dataset;
  if (sequence) toggleEvidence(Number(sequence));
  if (sortKey) selectSortKey(sortKey);
  if (target.id === "list-attention") [getElement("group-filter").value, getElement("state-filter").value] = ["", "attention"];
  if (sequence || sortKey || target.id === "list-attention") renderPage();
  if (sequence) document.querySelector("main > :not([hidden]) .selected")?.scrollIntoView({ block: "nearest" });
});
// The browser would restore a position while the previous view is still shown.
history.scrollRestoration = "manual";
addEventListener("hashchange", () => {
  if (!getElement("overview").hidden) {
    const scrollers = [document.scrollingElement, ...document.querySelectorAll("#overview .scroll")];
    overviewPositions = new Map(scrollers.map((element) => [element, element.scrollTop]));
  }
  resetRenameForm();
  renderPage();
  scrollTo(0, 0);
  if (!getSelectedGroup()) for (const [element, position] of overviewPositions) element.scrollTop = position;
  wakeUp.resolve();
});
for (const id of ["group-filter", "state-filter", "loss-range"]) getElement(id).addEventListener("input", renderPage);
addEventListener("resize", renderPage);
for (const element of document.querySelectorAll(".endpoint")) element.textContent = new URL("..", location).href.slice(0, -1);
for (const element of document.querySelectorAll(".cluster-url")) element.textContent = clusterUrl;
for (const element of document.querySelectorAll("[data-command]")) element.textContent = formatCommand(element.dataset.command);
getElement("no-task-title").textContent = `This cluster has no task "${taskName}"`;

pollNode();
