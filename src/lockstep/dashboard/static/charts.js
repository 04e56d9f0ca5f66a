import { digitsFor, share, ticks } from "./axis.js";
import { html, number, show, svg } from "./dom.js";

const TOP = 6, BOTTOM = 16, DIGIT_WIDTH = 6.2, NULL_WIDTH_MIN = 2;

// The indices of each unbroken stretch of values that pass the test.
function stretches(ys, test) {
  const found = [];
  ys.forEach((value, index) => {
    if (!test(value)) return;
    if (found.at(-1)?.at(-1) !== index - 1) found.push([]);
    found.at(-1).push(index);
  });
  return found;
}

// Each layer is {ys, kind}, and those with `area` are filled down to the axis.
// A null, which is how NaN and infinity are published, breaks the line and is marked.
// A value that is undefined, because nobody knows it, only breaks the line.
export function draw(box, xs, layers, { cursor, floor, label = number } = {}) {
  const values = layers.flatMap((layer) => layer.ys).filter(Number.isFinite);
  if (!xs.length) return show(box);
  const levels = values.length ? ticks(floor ?? Math.min(...values), Math.max(...values, floor + 1e-3 || -Infinity)) : [];
  const names = levels.map((level) => number(level, Math.min(digitsFor(levels[0], levels.at(-1)), 16)));
  const left = 8 + DIGIT_WIDTH * Math.max(0, ...names.map((name) => name.length));
  const width = box.clientWidth, base = box.clientHeight - BOTTOM;
  const x = (at) => (left + (width - left) * share(at, xs[0], xs.at(-1))).toFixed(1);
  const y = (at) => (base - (base - TOP) * share(at, levels[0], levels.at(-1))).toFixed(1);
  const parts = levels.flatMap((level, index) => [
    svg("line", { class: "grid", x1: left, x2: width, y1: y(level), y2: y(level) }),
    svg("text", { x: left - 6, y: y(level), dy: 3, "text-anchor": "end" }, names[index]),
  ]);
  for (const { ys, kind, area } of layers) {
    for (const nulls of stretches(ys, (value) => value === null)) {
      const [from, to] = [x(xs[nulls[0]]), x(xs[nulls.at(-1)])];
      const band = { x: from - NULL_WIDTH_MIN / 2, width: to - from + NULL_WIDTH_MIN, y: TOP, height: base - TOP };
      parts.push(svg("rect", { class: "null", ...band }));
    }
    const lines = stretches(ys, Number.isFinite).map((line) => line.map((i) => `${x(xs[i])},${y(ys[i])}`));
    const path = (some) => some.map((line) => `M${line.join("L")}${area ? `V${base}H${parseFloat(line[0])}Z` : "h0"}`).join("");
    const lone = lines.filter((line) => line.length === 1);
    if (lines.length) parts.push(svg("path", { class: kind, d: path(lines) }));
    if (lone.length && kind === "line") parts.push(svg("path", { class: "dots", d: path(lone) }));
  }
  if (cursor >= xs[0] && cursor < xs.at(-1)) {
    parts.push(svg("line", { class: "cursor", x1: x(cursor), x2: x(cursor), y1: TOP, y2: base }));
  }
  const [first, last] = [xs[0], xs.at(-1)].map((at) => label(at, digitsFor(xs[0], xs.at(-1))));
  const start = Math.max(0, Math.min(left, width - DIGIT_WIDTH * (first.length + last.length + 1)));
  parts.push(
    svg("text", { x: start, y: base + 14 }, first),
    svg("text", { x: width, y: base + 14, "text-anchor": "end" }, last),
  );
  show(box, svg("svg", {}, ...parts));
}

// Small plots side by side. Each is {name, value, warning, xs, ys}, with any of the options of `draw`.
export function drawAll(parent, plots) {
  if (parent.children.length !== plots.length) {
    const blank = () => html("figure", {}, html("figcaption"), html("div", { class: "chart" }));
    parent.replaceChildren(...plots.map(blank));
  }
  plots.forEach((plot, index) => {
    const [caption, box] = parent.children[index].children;
    const warning = plot.warning ? html("em", {}, plot.warning) : "";
    show(caption, html("span", { title: plot.name }, plot.name), warning, html("b", {}, plot.value));
    draw(box, plot.xs, [{ ys: plot.ys, kind: "line" }], plot);
  });
}
