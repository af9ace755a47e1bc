// Lists of events. The node writes each event's description.

import { createHtml, createSvg, getElement, getGroupUrl, setChildren } from "./elements.js";
import { formatDuration, formatGroupId, formatStatistic, formatTime } from "./format.js";

// The event whose evidence is shown.
let selectedSequence = null;

export function toggleEvidence(sequence) {
  selectedSequence = sequence === selectedSequence ? null : sequence;
}

// The newest event that each list shows, by the list's ID.
const newestShownEvents = new Map();

// While a list is scrolled or under the pointer, newer events would move it, so a button counts them instead.
export function renderEvents(listId, events) {
  const container = getElement(listId).closest(".scroll");
  const isInUse = container.scrollTop > 0 || container.matches(":hover");
  // indexOf compares identities, so the events of another group or cluster are all shown.
  const previousCount = events.indexOf(newestShownEvents.get(listId)) + 1;
  const isHeld = isInUse && previousCount > 0 && !events.slice(previousCount).some((event) => event.sequence === selectedSequence);
  const shown = isHeld ? events.slice(0, previousCount) : events;
  newestShownEvents.set(listId, shown.at(-1));
  setChildren(listId, shown.toReversed().map(createEventItem));
  Object.assign(getElement(`newer-${listId}`), { hidden: shown.length === events.length, textContent: `Show ${events.length - shown.length} new` });
}

// Returns the marker of an event in a chart. A click on it selects the event.
export function createEventMarker(event, x, y) {
  return createSvg("circle", { class: `marker ${event.type}`, "data-sequence": event.sequence, cx: x, cy: y, r: event.type === "retire" ? 2.5 : 4.5 },
    createSvg("title", {}, event.description));
}

// Returns the parts of the description, in which each mention of one of the event's groups is a link.
function linkGroups({ description, labels = [] }) {
  return description.split(/(group (?:r\d+\.)?\d+)/).map((part) => {
    const label = labels.find((candidate) => part === `group ${formatGroupId(candidate)}`);
    return label ? createHtml("a", { href: getGroupUrl(label.id) }, part) : part;
  });
}

function formatEvidence(value) {
  if (typeof value === "string") return value;
  return typeof value === "number" && !Number.isInteger(value) ? formatStatistic(value) : JSON.stringify(value);
}

function createEventItem(event) {
  const isSelected = event.sequence === selectedSequence;
  const evidence = Object.entries(isSelected && event.evidence || {}).map(([key, value]) =>
    createHtml("span", {}, createHtml("span", { class: "muted" }, key.replaceAll("_", " ")), ` ${formatEvidence(value)}`));
  const clockTime = event.time ? [createHtml("time", { datetime: event.time }, formatTime(event.time)), " · "] : [];
  return createHtml("li", { class: isSelected ? `${event.type} selected` : event.type },
    createHtml("div", { class: "heading" },
      createHtml("b", {}, event.type),
      createHtml("small", {}, `#${event.sequence} · `, ...clockTime, `task time ${formatDuration(event.task_time_s)}`)),
    createHtml("p", {}, ...linkGroups(event)),
    " ",
    event.evidence ? createHtml("button", { class: "plain muted", "data-sequence": event.sequence, "aria-expanded": isSelected }, "Evidence") : "",
    createHtml("div", { class: "evidence" }, ...evidence));
}
