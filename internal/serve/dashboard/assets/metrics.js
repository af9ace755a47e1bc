// Rates and quantiles from the node's Prometheus metrics.

import { taskLabel } from "./task.js";

const DURATION_BUCKET_METRIC = "acfl_http_request_duration_seconds_bucket";
const REQUEST_METRIC = "acfl_http_requests_total";
const PUBLICATION_DELAY_METRIC = "acfl_publication_delay_seconds";
const UPLOAD_ROUTE = "upload";
// Requests of operators, of load balancers and of this page are not client traffic.
const CLIENT_ROUTES = [UPLOAD_ROUTE, "check_in", "get_task", "get_reference", "get_latest_receipt", "get_group_model"];
const REFUSAL_STATUSES = ["429", "503"];

function parseSamples(text) {
  return [...text.matchAll(/^(acfl_\w+)(?:\{(.*)\})? (\S+)$/gm)].map(([, name, labels = "", value]) => ({
    name,
    labels: Object.fromEntries([...labels.matchAll(/(\w+)="((?:[^"\\]|\\.)*)"/g)].map((match) => match.slice(1))),
    value: Number(value),
  }));
}

// Extracts the values that the dashboard shows from the text exposition format.
export function parseMetrics(text) {
  const metrics = { uploadBuckets: new Map(), refusalCount: 0, publicationDelay: NaN };
  for (const { name, labels, value } of parseSamples(text)) {
    if (name === DURATION_BUCKET_METRIC && labels.route === UPLOAD_ROUTE) {
      const bound = labels.le === "+Inf" ? Infinity : Number(labels.le);
      metrics.uploadBuckets.set(bound, (metrics.uploadBuckets.get(bound) ?? 0) + value);
    } else if (name === REQUEST_METRIC && CLIENT_ROUTES.includes(labels.route) && REFUSAL_STATUSES.includes(labels.code)) {
      metrics.refusalCount += value;
    } else if (name === PUBLICATION_DELAY_METRIC && labels.task === taskLabel) {
      metrics.publicationDelay = value;
    }
  }
  return metrics;
}

// Interpolates a quantile of the observations between two readings of a cumulative histogram.
// It is NaN if there were none, or if a restart reset the histogram.
export function computeQuantile(quantile, earlierBuckets, laterBuckets) {
  const getCount = (bound) => laterBuckets.get(bound) - (earlierBuckets.get(bound) ?? 0);
  const rank = quantile * getCount(Infinity);
  if (!(rank > 0)) return NaN;
  let lowerBound = 0;
  let lowerCount = 0;
  for (const bound of laterBuckets.keys()) {
    if (bound === Infinity) break;
    const count = getCount(bound);
    if (count >= rank) return lowerBound + (bound - lowerBound) * (rank - lowerCount) / (count - lowerCount);
    [lowerBound, lowerCount] = [bound, count];
  }
  return lowerBound;
}
