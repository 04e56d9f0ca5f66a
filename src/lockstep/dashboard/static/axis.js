// Axes for any finite numbers. The difference of two of them may not be finite, so it is of halves.

const DIGITS_MIN = 5, DIGITS_MAX = 17, SPAN_MIN = 1e-300;

const halfSpan = (low, high) => high / 2 - low / 2;
const finite = (value) => Math.min(Math.max(value, -Number.MAX_VALUE), Number.MAX_VALUE);

export const isNotFinite = (value) => typeof value === "number" && !Number.isFinite(value);

// Where a value lies between two others, from 0 to 1.
export const share = (value, low, high) => halfSpan(low, value) / (halfSpan(low, high) || 1);

// Round values that enclose the data.
export function ticks(low, high) {
  const size = Math.max(Math.abs(low), Math.abs(high));
  if (halfSpan(low, high) <= Math.max(4 * Number.EPSILON * size, SPAN_MIN)) {
    const margin = size ? Math.max(size / 1000, 10 * SPAN_MIN) : 1;
    [low, high] = [finite(low - margin), finite(high + margin)];
  }
  const rough = halfSpan(low, high) / 1.5, unit = 10 ** Math.floor(Math.log10(rough));
  const gap = finite(unit * ([1, 2, 5].find((factor) => factor * unit >= rough) ?? 10));
  const first = Math.floor(low / gap), length = Math.ceil(high / gap) - first + 1;
  return Array.from({ length }, (_, index) => finite((first + index) * gap));
}

// Enough significant digits to tell values apart that are a hundredth of this range from each other.
export function digitsFor(low, high) {
  const size = Math.max(Math.abs(low), Math.abs(high)), span = halfSpan(low, high);
  const digits = span > 0 ? Math.ceil(Math.log10(size / span)) + 2 : 0;
  return Math.min(Math.max(digits, DIGITS_MIN), DIGITS_MAX);
}

// The indices of the points to draw: the ends, and each stretch's extremes and its first and last NaN and gap.
export function extremes(ys, stretches) {
  const width = Math.ceil(ys.length / stretches), kept = new Set([0, ys.length - 1]);
  for (let start = 0; start < ys.length; start += width) {
    const all = Array.from(ys.slice(start, start + width), (_, index) => start + index);
    const numbers = all.filter((at) => Number.isFinite(ys[at])).sort((a, b) => ys[a] - ys[b]);
    const kinds = [numbers, all.filter((at) => isNotFinite(ys[at])), all.filter((at) => ys[at] === null)];
    for (const some of kinds) kept.add(some[0] ?? 0).add(some.at(-1) ?? 0);
  }
  return [...kept].sort((a, b) => a - b);
}
