// Chart axes. A scale is {ticks, normalize(value)}, where normalize maps the axis to the range 0 to 1. No DOM access.

const TIME_STEPS = [10, 15, 30, 60, 120, 300, 600].map((seconds) => seconds * 1000);

const listIntegers = (first, last) => Array.from({ length: last - first + 1 }, (_, index) => first + index);

export function buildLinearScale(values) {
  const maximum = Math.max(2, ...values), magnitude = 10 ** Math.floor(Math.log10(maximum / 3));
  const step = [1, 2, 5, 10].map((factor) => factor * magnitude).find((candidate) => 3 * candidate >= maximum);
  const ticks = listIntegers(0, Math.ceil(maximum / step)).map((index) => index * step);
  return { ticks, normalize: (value) => value / ticks.at(-1) };
}

/** Spans at least two whole decades, up to at least 1,000. Values below 1 are drawn at 1. */
export function buildLogarithmicScale(values) {
  const computeExponent = (value) => Math.log10(Math.max(1, value));
  const last = Math.ceil(computeExponent(Math.max(1000, ...values))), first = Math.min(last - 2, Math.floor(computeExponent(Math.min(...values))));
  return { ticks: listIntegers(first, last).map((exponent) => 10 ** exponent), normalize: (value) => (computeExponent(value) - first) / (last - first) };
}

export function buildTimeScale(startTime, endTime, maxTickCount) {
  const duration = endTime - startTime, step = TIME_STEPS.find((candidate) => duration / candidate <= maxTickCount) ?? TIME_STEPS.at(-1);
  return {
    ticks: listIntegers(Math.ceil(startTime / step), Math.floor(endTime / step)).map((index) => index * step),
    normalize: (time) => (time - startTime) / duration,
  };
}
