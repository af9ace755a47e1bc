// The task that the page shows. Like the API, the page is served under the base path of each task.

import { createHtml, getElement, setChildren } from "./elements.js";

const DEFAULT_TASK_NAME = "default";

const [, clusterPath, pathName] = new URL("..", location).pathname.match(/^(.*?\/)(?:tasks\/([^/]+)\/)?$/);
export const clusterUrl = `${location.origin}${clusterPath}`.slice(0, -1);
export const taskName = pathName ?? DEFAULT_TASK_NAME;
// The label of the task's metrics. Those of the default task have none.
export const taskLabel = taskName === DEFAULT_TASK_NAME ? undefined : taskName;

export function renderTaskSelector(tasks) {
  const names = [...new Set([...tasks.map((task) => task.name), taskName])];
  getElement("task").hidden = names.length < 2 && taskName === DEFAULT_TASK_NAME;
  setChildren("task", names.map((name) => createHtml("option", name === taskName ? { selected: "" } : {}, name)));
}

// The browser can restore this page from its back/forward cache, so the selector never keeps another task's name.
export function openSelectedTask() {
  const name = getElement("task").value;
  getElement("task").value = taskName;
  location.assign(`${clusterUrl}/${name === DEFAULT_TASK_NAME ? "" : `tasks/${encodeURIComponent(name)}/`}dashboard/`);
}

// Every command on the page comes from here, so that it applies to the page's task.
export function formatCommand(command) {
  return taskName === DEFAULT_TASK_NAME ? `acfl ${command}` : `acfl ${command} --task ${taskName}`;
}
