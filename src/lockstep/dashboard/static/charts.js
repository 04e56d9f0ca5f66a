import { digitsFor, isNotFinite, share, ticks } from "./axis.js";
import { html, number, show, svg, tip } from "./dom.js";

const TOP = 6, BOTTOM = 16, DIGIT_WIDTH = 6.2, NULL_WIDTH_MIN = 2, TIP_DIGITS = 10;

let pointed = null; // The pointer's last move over a chart.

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

// Says what each named layer's nearest point is, and follows the data while the pointer rests.
function explain(box, layers, place, label) {
  const describe = (event) => {
    const pointer = event.clientX - box.getBoundingClientRect().left;
    const lines = layers.filter(({ name, xs }) => name && xs.length).map(({ name, xs, ys }) => {
      const distances = xs.map((at) => Math.abs(place(at) - pointer)), index = distances.indexOf(Math.min(...distances));
      return `${name}: ${number(ys[index], TIP_DIGITS)} at ${label(xs[index])}`;
    });
    tip(event, lines.join("\n"));
  };
  box.onpointermove = (event) => describe((pointed = event));
  box.onpointerleave = (event) => tip(event, "");
  if (pointed && box.matches(":hover")) describe(pointed);
}

// Each layer is {ys, kind}, and may have a `name`, its own `xs`, or an `area` down to the axis.
// A line that `is_sparse` passes steps without a value, so its points are marked.
// NaN and infinity break the line and are marked, unless the layer is `beneath` the run's own.
// A value that is null or undefined only breaks the line.
export function draw(box, common, given, { cursor, floor, label = number } = {}) {
  const layers = given.map((layer) => ({ xs: common, ...layer }));
  const xs = layers.flatMap((layer) => layer.xs).sort((a, b) => a - b);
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
  for (const { xs, ys, kind, area, is_sparse, beneath } of layers) {
    for (const nulls of beneath ? [] : stretches(ys, isNotFinite)) {
      const [from, to] = [x(xs[nulls[0]]), x(xs[nulls.at(-1)])];
      const band = { x: from - NULL_WIDTH_MIN / 2, width: to - from + NULL_WIDTH_MIN, y: TOP, height: base - TOP };
      parts.push(svg("rect", { class: "null", ...band }));
    }
    const lines = stretches(ys, Number.isFinite).map((line) => line.map((i) => `${x(xs[i])},${y(ys[i])}`));
    const path = (some) => some.map((line) => `M${line.join("L")}${area ? `V${base}H${parseFloat(line[0])}Z` : "h0"}`).join("");
    const lone = is_sparse ? lines.flat().map((point) => [point]) : lines.filter((line) => line.length === 1);
    if (lines.length) parts.push(svg("path", { class: kind, d: path(lines) }));
    if (lone.length && kind.startsWith("line")) parts.push(svg("path", { class: kind.replace("line", "dots"), d: path(lone) }));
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
  explain(box, layers, x, label);
}

// Small plots side by side. Each is {name, value, warning, xs, ys}, with any of the options of `draw`.
// Its `others` are layers that lie beneath its line.
export function drawAll(parent, plots) {
  if (parent.children.length !== plots.length) {
    const blank = () => html("figure", {}, html("figcaption"), html("div", { class: "chart" }));
    parent.replaceChildren(...plots.map(blank));
  }
  plots.forEach((plot, index) => {
    const [caption, box] = parent.children[index].children;
    const warning = plot.warning ? html("em", {}, plot.warning) : "";
    show(caption, html("span", { title: plot.name }, plot.name), warning, html("b", {}, plot.value));
    draw(box, plot.xs, [...(plot.others ?? []).map((other) => ({ ...other, beneath: true })), { name: plot.legend ?? plot.name, ys: plot.ys, kind: "line", is_sparse: plot.is_sparse }], plot);
  });
}
