// The header and the alarms. Each condition is stated for as long as it lasts.

import { isAnsweringClients } from "./cluster.js";
import { createHtml, setChildren } from "./elements.js";
import { formatTime } from "./format.js";
import { addReleaseAlarms } from "./release.js";
import { formatCommand } from "./task.js";

// If isNodeDown is set, status is the last one that the node sent.
export function renderHeader(status, isNodeDown) {
  const task = status.task_id ? `task ${status.task_id.slice(0, 12)} · version ${status.version}` : "no task yet";
  const state = isNodeDown ? "unreachable" : status.state;
  setChildren("summary", [createHtml("span", { class: !isNodeDown && isAnsweringClients(status) ? "" : "bad" }, `node ${status.node_id} is ${state}`), ` · ${task}`]);
  setChildren("nodes", status.members.map((member) => {
    const role = getRole(member, status, isNodeDown);
    const label = role === "follower" ? `${member.node_id}` : `${member.node_id} ${role}`;
    return createHtml("li", { class: role, title: `${role}, ${member.peer_address}` }, `node ${label}`);
  }));
}

function getRole(member, status, isNodeDown) {
  if (isNodeDown) return member.node_id === status.node_id ? "unreachable" : "unknown";
  if (!member.reachable) return "unreachable";
  if (member.unavailable_reason) return "unavailable";
  if (member.node_id === status.leader_id) return "leader";
  return member.voter ? "follower" : "learner";
}

export function renderAlarms({ status, readings, groups }, { nodeError, queryError }) {
  const alarms = [];
  const addAlarm = (severity, title, ...details) => alarms.push(createHtml("li", { class: severity }, createHtml("b", {}, title), " ", ...details));
  if (nodeError) {
    const age = status ? ` The data below is from ${formatTime(readings.at(-1).clockTime)}.` : "";
    addAlarm("error", "This node does not answer.", `Open the dashboard of another node.${age} (${nodeError})`);
  } else if (status) {
    addNodeAlarms(status, addAlarm);
  }
  if (queryError) addAlarm("error", "Groups and events are out of date.", queryError);
  if (status?.reviewer_paused) {
    addAlarm("warning", "The reviewer is paused.",
      `Training continues, but no group is merged, split or retired until "${formatCommand("settings resume")}".`);
  }
  if (status?.ended) {
    addAlarm("warning", "This task has ended.",
      `It refuses check-ins and new updates until "${formatCommand("settings set ended=false")}".`);
  } else if (status?.transition_group_count) {
    addAlarm("warning", `${status.transition_group_count} of ${status.group_count} groups are in transition.`,
      `The reviewer keeps each until enough of its clients have migrated from task "${status.predecessor}".`);
  }
  addReleaseAlarms(groups ?? [], addAlarm);
  setChildren("alarms", alarms);
}

function addNodeAlarms(status, addAlarm) {
  const voters = status.members.filter((member) => member.voter);
  const reachableCount = voters.filter((member) => member.reachable).length;
  const majority = Math.floor(voters.length / 2) + 1;
  const quorum = `This node reaches ${reachableCount} of ${voters.length} voters, and needs ${majority}.`;
  const effect = "It refuses check-ins and uploads, and cannot read the groups and events.";
  if (voters.length > 0 && reachableCount < majority) {
    addAlarm("error", "No quorum.", `${quorum} ${effect}`);
  } else if (status.unavailable_reason) {
    addAlarm("error", `Not serving: ${status.unavailable_reason}.`, effect);
  }
  const unreachable = status.members.filter((member) => !member.reachable).map((member) => member.node_id);
  if (unreachable.length > 0) {
    const subject = unreachable.length === 1 ? `Node ${unreachable[0]} is` : `Nodes ${unreachable.join(", ")} are`;
    addAlarm("warning", `${subject} unreachable.`, reachableCount < majority ? "" : quorum);
  }
  for (const { node_id: id, reachable, unavailable_reason: reason } of status.members) {
    if (reachable && reason && id !== status.node_id) addAlarm("warning", `Node ${id} is not serving:`, `${reason}.`);
  }
  for (const alarm of status.alarms) addAlarm("error", "Alarm:", alarm);
}
