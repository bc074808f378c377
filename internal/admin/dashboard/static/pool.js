// Derives figures from one pool of the cluster status. No DOM access.

export const SLOT_KINDS = ["long", "short", "blocked", "free", "down"];

/** A reply overruns if it was predicted at most maxPredicted tokens and exceeded minActual. */
const OVERRUN = { maxPredicted: 256, minActual: 1024 };

export const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Returns the count of each kind, including the zeros that the API omits, and the sums busy, usable and total. */
export function countSlots(pool) {
  const counts = Object.fromEntries(SLOT_KINDS.map((kind) => [kind, pool.slots[kind] ?? 0]));
  const total = sumValues(Object.values(counts));
  return { ...counts, total, busy: counts.short + counts.long, usable: total - counts.down };
}

/** row and column index statistics.predictions. */
export function isOverrun({ prediction_bounds: bounds }, row, column) {
  return bounds[row] <= OVERRUN.maxPredicted && bounds[column - 1] >= OVERRUN.minActual;
}

export function summarizePredictions(statistics) {
  const countMatches = (matches) => sumValues(statistics.predictions.flatMap((counts, row) => counts.filter((_, column) => matches(row, column))));
  return {
    totalCount: countMatches(() => true),
    adjacentCount: countMatches((row, column) => Math.abs(row - column) <= 1),
    overrunCount: countMatches((row, column) => isOverrun(statistics, row, column)),
  };
}

/** Returns [statistics, description] of the last 10 s if isSufficient accepts them, and else of the last minute. */
export const selectPeriod = (pool, isSufficient) =>
  (isSufficient(pool.last_10s) ? [pool.last_10s, "last 10 s"] : [pool.last_minute, "last minute"]);

/** Also considers the findings, because short replies can be fast in a degraded cluster. */
export function findWorstSeverity(diagnosis) {
  const severities = [diagnosis, ...diagnosis.findings].map(({ severity }) => severity);
  return ["critical", "warning"].find((severity) => severities.includes(severity)) ?? diagnosis.severity;
}
