// Text for numbers, times and group labels.

const MISSING = "–";
const DURATION_UNITS = [[172800, 86400, "d"], [3600, 3600, "h"], [60, 60, "min"], [1, 1, "s"]];

export function formatNumber(value, options = { maximumFractionDigits: 0 }) {
  return Number.isFinite(value) ? value.toLocaleString("en-US", options) : MISSING;
}

// Rounds to three significant digits, or to an integer if that has more.
export function formatStatistic(value) {
  return formatNumber(value, { maximumSignificantDigits: 3, maximumFractionDigits: 0, roundingPriority: "morePrecision" });
}

export function formatLoss(loss) {
  return formatNumber(loss, { minimumSignificantDigits: 4, maximumSignificantDigits: 4 });
}

export function formatPercent(share) {
  return formatNumber(share, { style: "percent", maximumFractionDigits: share < 0.1 ? 1 : 0 });
}

export function formatDuration(seconds) {
  if (!Number.isFinite(seconds)) return MISSING;
  if (seconds === 0) return "0 s";
  const [, divisor, unit] = DURATION_UNITS.find(([threshold]) => seconds >= threshold) ?? [0, 0.001, "ms"];
  const value = seconds / divisor;
  return `${formatNumber(value, { maximumFractionDigits: value < 10 ? 1 : 0 })} ${unit}`;
}

export function formatStaleness(group) {
  return group.applied_update_count > 0 ? formatDuration(group.mean_staleness_s) : MISSING;
}

// Formats an RFC 3339 string or Unix milliseconds in the browser's time zone.
export function formatTime(time, options = { dateStyle: "medium", timeStyle: "medium" }) {
  return new Date(time).toLocaleString("en-US", { hourCycle: "h23", ...options });
}

export function formatGroupId(label) {
  return label.short_id ?? `${label.id}`;
}

// Returns the group's ID and name, truncated to maxLength code points.
export function formatGroupLabel(label, maxLength = Infinity) {
  const characters = [...`${formatGroupId(label)} ${label.name ?? ""}`.trimEnd()];
  return (characters.length > maxLength ? [...characters.slice(0, maxLength - 1), "…"] : characters).join("");
}
