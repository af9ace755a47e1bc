// The task that the page shows. Like the API, the page is served under the base path of each task.

import { createHtml, getElement, setChildren } from "./elements.js";

const DEFAULT_TASK_NAME = "default";

const [, clusterPath, pathName] = new URL("..", location).pathname.match(/^(.*?\/)(?:tasks\/([^/]+)\/)?$/);
export const taskName = pathName ?? DEFAULT_TASK_NAME;
// The label of the task's metrics. Those of the default task have none.
export const taskLabel = taskName === DEFAULT_TASK_NAME ? undefined : taskName;

export function renderTaskSelector(tasks) {
  const names = [...new Set([...tasks.map((task) => task.name), taskName])];
  getElement("task").hidden = names.length < 2 && taskName === DEFAULT_TASK_NAME;
  setChildren("task", names.map((name) => createHtml("option", name === taskName ? { selected: "" } : {}, name)));
}

export function openTask(name) {
  location.assign(`${location.origin}${clusterPath}${name === DEFAULT_TASK_NAME ? "" : `tasks/${encodeURIComponent(name)}/`}dashboard/`);
}
