// The heat map: a square for each node, in order of name, as large as fits.

import { $, count, html, number, percent, show, tip } from "./dom.js";

const HEAT = [[38, 52, 84], [37, 122, 142], [76, 192, 140], [232, 228, 92]];
const SPLIT = [[240, 166, 60], [150, 152, 160], [76, 155, 232]];
const ALARM = [[38, 52, 84], [240, 166, 60], [242, 98, 93], [210, 51, 45]];
const METRICS = {
  busy: { colours: HEAT, ends: ["idle", "all cores busy"], of: (node) => node.busy },
  split: { colours: SPLIT, ends: ["analysis", "simulation"], of: ({ granted: [a, b] }) => a / (a + b) },
  slowness: { colours: ALARM, ends: ["full speed", "stopped"], of: (node) => 1 - node.speed },
  lag: { colours: HEAT, ends: ["0", "4 steps"], of: (node) => node.lag / 4 },
};
const HEIGHT = 320, CELL_MAX = 60, LABELS_FROM = 34, NAMED_MAX = 12, SLOW = 0.7;

let metric = "busy", nodes = [], chosen = null, grid = { columns: 1, cell: 1 };

function blend(colours, share) {
  const at = Math.min(Math.max(share, 0), 0.999) * (colours.length - 1), low = Math.floor(at);
  return colours[low].map((part, i) => Math.round(part + (colours[low + 1][i] - part) * (at - low)));
}

export function showNodes(all, run) {
  [nodes, chosen] = [all, all.some((node) => node.runs.some((other) => other !== run)) ? run : null];
  $("nodes").hidden = !nodes.length;
  show($("unwell"), unwell());
  $("unwell").hidden = !$("unwell").textContent;
  if (!nodes.length) return;
  const { colours, ends } = METRICS[metric];
  show($("metrics"), ...Object.keys(METRICS).map((name) => html("button", { "aria-pressed": name === metric }, name)));
  show($("low"), ends[0]);
  show($("high"), ends[1] + (chosen ? " · a bar marks the chosen run" : ""));
  $("ramp").style.background = `linear-gradient(to right, ${colours.map((each) => `rgb(${each})`)})`;
  paint();
}

// One square in a thousand is easy to miss, so trouble is also spelled out: each kind, the worst first.
function unwell() {
  const trouble = (node) => (node.state !== "up" ? node.state : node.speed < SLOW ? "slow" : "");
  const rank = (state) => ["draining", "slow", "drained"].indexOf(state);
  const states = [...new Set(nodes.map(trouble))].filter(Boolean).sort((a, b) => rank(a) - rank(b));
  const sentence = (state) => {
    const names = nodes.filter((node) => trouble(node) === state).map((node) => node.name);
    const more = names.length > NAMED_MAX ? ` and ${number(names.length - NAMED_MAX)} more` : "";
    return `${names.slice(0, NAMED_MAX).join(", ")}${more} ${names.length > 1 ? "are" : "is"} ${state}`;
  };
  return states.map(sentence).join("; ");
}

function paint() {
  const canvas = $("map"), width = canvas.clientWidth;
  let cell = CELL_MAX;
  while (cell > 4 && Math.ceil(nodes.length / Math.floor(width / cell)) * cell > HEIGHT) cell--;
  const columns = Math.floor(width / cell), side = cell - (cell > 20 ? 3 : 1);
  grid = { columns, cell };
  canvas.width = width * devicePixelRatio;
  canvas.height = Math.ceil(nodes.length / columns) * cell * devicePixelRatio;
  const pen = canvas.getContext("2d"), style = getComputedStyle(canvas);
  pen.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(pen, { font: `${Math.min(12, side)}px system-ui`, textAlign: "center", textBaseline: "middle" });
  nodes.forEach((node, index) => {
    const x = (index % columns) * cell, y = Math.floor(index / columns) * cell;
    const share = METRICS[metric].of(node), up = node.state === "up", resting = node.state.startsWith("drain");
    const colour = up && Number.isFinite(share) ? blend(METRICS[metric].colours, share) : null;
    pen.fillStyle = colour ? `rgb(${colour})` : style.getPropertyValue(up || resting ? "--edge" : "--bad");
    pen.beginPath();
    pen.roundRect(x, y, side, side, side / 8);
    pen.fill();
    pen.fillStyle = colour ? (colour[1] > 140 ? "#10151c" : "#fff") : style.color;
    const label = up ? (cell >= LABELS_FROM ? node.name.match(/\d*$/)[0] || node.name : "") : resting ? "–" : "×";
    pen.fillText(label, x + side / 2, y + side / 2, side - 2);
    if (node.runs.includes(chosen)) pen.fillRect(x + side * 0.3, y + side * 0.78, side * 0.4, Math.max(1.5, side / 20));
  });
}

const describe = (node) =>
  [
    `${node.name} on ${node.machine}: ${node.state}`,
    ...(node.state === "silent" || node.state === "cut off" ? ["These figures are from its last report:"] : []),
    `${node.granted[0]} simulation + ${node.granted[1]} analysis, of ${count(node.cores, "core")}`,
    `${percent(node.busy)} busy, speed ${percent(node.speed)}, lag ${number(node.lag)}`,
    ...node.runs,
  ].join("\n");

$("map").onpointermove = (event) => {
  const [column, row] = [event.offsetX, event.offsetY].map((at) => Math.floor(at / grid.cell));
  const node = column < grid.columns && nodes[row * grid.columns + column];
  tip(event, node ? describe(node) : "");
};
$("map").onpointerleave = (event) => tip(event, "");
$("metrics").onclick = ({ target }) => {
  if (target.matches("button")) metric = target.textContent;
  showNodes(nodes, chosen);
};
