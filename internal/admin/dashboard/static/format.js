// Formats numbers, times and addresses.

const createFormatter = (options) => new Intl.NumberFormat("en-US", options).format;
const formatSignificant = createFormatter({ maximumSignificantDigits: 3, maximumFractionDigits: 1, roundingPriority: "lessPrecision" });

export const formatCount = createFormatter({ maximumFractionDigits: 0 });
export const formatCompact = createFormatter({ notation: "compact" });
export const formatRate = createFormatter({ notation: "compact", maximumSignificantDigits: 3 });
export const formatPercent = createFormatter({ style: "percent", maximumSignificantDigits: 2 });
export const formatClockTime = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" }).format;

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatIdentifier = (identifier) => identifier.replaceAll("_", " ");
export const formatServerURL = (url) => url.replace(/^https?:\/\//, "");

/** Joins the first maxCount names and counts the others. */
export function formatNames(names, maxCount = 3) {
  return names.slice(0, maxCount).join(", ") + (names.length > maxCount ? ` and ${formatCount(names.length - maxCount)} more` : "");
}

/** A unit is [size, name, minCount], and applies from minCount times its size. */
function formatWithUnit(value, units) {
  const [size, name] = units.findLast(([unitSize, , minCount = 1]) => value >= minCount * unitSize) ?? units[0];
  return `${formatSignificant(value / size)} ${name}`;
}

export const formatDuration = (milliseconds) => formatWithUnit(milliseconds, [[1, "ms"], [1e3, "s"], [6e4, "min", 2], [36e5, "h"], [864e5, "d"]]);
export const formatBytes = (byteCount) => formatWithUnit(byteCount, ["B", "KiB", "MiB", "GiB", "TiB"].map((name, index) => [1024 ** index, name]));
export const formatQuantile = (quantiles, name) => (quantiles.count > 0 ? formatDuration(quantiles[name]) : "–");
