// The data that the page has read from its node.

import { requestJson, searchGroups } from "./api.js";

const EVENT_PAGE_LENGTH = 300;
const MAX_READING_COUNT = 150;
// A restore raises the version by at least this much.
const RESTORE_VERSION_STEP = 2 ** 20;

export function isAnsweringClients(status) {
  return status?.state === "serving" || status?.state === "repairing";
}

// ClusterData describes one task of one cluster. The page replaces it as a whole when either changes.
export class ClusterData {
  status = null;
  // The last status for which isAnsweringClients is true.
  servingStatus = null;
  // Each reading has a status, the node's metrics, a monotonic time in seconds and a clock time.
  readings = [];
  // groups is null until it has been read.
  groups = null;
  // The last eventLimit events, oldest first, without gaps.
  events = [];
  eventLimit = EVENT_PAGE_LENGTH;
  // The last group whose page was open: the reference in the URL, its id, its events and its history, which is null if the group never existed.
  selection = null;
  // The merged and retired groups that match the table's filter.
  endedMatches = [];

  isSameTask(status) {
    if (status.cluster_id !== this.status?.cluster_id || status.task_id !== this.status.task_id) return false;
    // A cluster can be created again with the same IDs. Its version and event count then do not continue.
    const previous = this.servingStatus;
    return previous?.node_id !== status.node_id || !isAnsweringClients(status) ||
      status.event_count >= previous.event_count && status.version >= previous.version && status.version < previous.version + RESTORE_VERSION_STEP;
  }

  addReading(status, metrics) {
    // Behind a load balancer the node can change, and the metrics of two nodes are not comparable.
    if (status.node_id !== this.status?.node_id) this.readings = [];
    this.status = status;
    if (isAnsweringClients(status)) this.servingStatus = status;
    this.readings = [...this.readings, { status, metrics, time: performance.now() / 1000, clockTime: Date.now() }].slice(-MAX_READING_COUNT);
  }

  addEventPage() {
    this.eventLimit += EVENT_PAGE_LENGTH;
  }

  async refreshGroups() {
    this.groups = (await requestJson("/v1/groups")).groups;
  }

  async refreshEvents() {
    const skippedCount = Math.max(0, this.status.event_count - this.eventLimit);
    const kept = this.events.filter((event) => event.sequence > skippedCount);
    const [older, newer] = await Promise.all([
      requestEventRange(skippedCount, kept.length > 0 ? kept[0].sequence - 1 : skippedCount),
      requestEventRange(kept.at(-1)?.sequence ?? skippedCount, this.status.event_count),
    ]);
    this.events = [...older, ...kept, ...newer];
  }

  async refreshEndedMatches(filter) {
    this.endedMatches = filter ? (await searchGroups(filter)).filter((match) => !match.live) : [];
  }

  // reference is an ID, a short ID or a name. It is resolved once, so the page keeps its group through a rename.
  async refreshSelection(reference) {
    const id = this.selection?.reference === reference && this.selection.id || await resolveGroup(reference);
    if (!id) {
      this.selection = { reference, history: null };
      return;
    }
    const previous = this.selection?.id === id ? this.selection : { events: [], eventCount: 0 };
    const eventCount = Math.max(previous.eventCount, this.status.event_count);
    const [history, newer] = await Promise.all([
      requestJson(`/v1/groups/${id}/history`).catch((error) => error.code === "group_not_found" ? null : Promise.reject(error)),
      requestEventRange(previous.eventCount, eventCount, { group: id }),
    ]);
    this.selection = { reference, id, history, eventCount, events: [...previous.events, ...newer] };
  }
}

async function resolveGroup(reference) {
  return /^\d{1,16}$/.test(reference) ? Number(reference) : (await searchGroups(reference)).find((match) => match.exact)?.id;
}

// Returns the events that match filter and have a sequence number in (after, last].
async function requestEventRange(after, last, filter = {}) {
  if (after >= last) return [];
  const list = await requestJson(`/v1/events?${new URLSearchParams({ after, limit: last - after, ...filter })}`);
  const remainder = list.has_more ? await requestEventRange(list.events.at(-1).sequence, last, filter) : [];
  return [...list.events.filter((event) => event.sequence <= last), ...remainder];
}
