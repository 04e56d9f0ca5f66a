// The chosen run: its reason, progress, cores and measurements.

import { digitsFor, extremes } from "./axis.js";
import { draw, drawAll } from "./charts.js";
import { $, count, duration, html, number, percent, show } from "./dom.js";
import { Viewer, isCurve } from "./viewer.js";

const LAG_STEPS_MAX = 3, RECENT_STEPS = 8, STALL_S = 3, CURVES_MAX = 12, CURVE_STRETCHES = 1000;
const LISTED_FROM = 0.005, ARRIVING_S = 5, NAMED_MAX = 12;

let current = null, caughtUpAt = 0;
const viewer = new Viewer(() => showPlots(current));

export const phase = (run) => html("span", { class: `phase ${run.phase}` }, run.phase);

export function showRun(run) {
  if (run.id !== current?.id || run.newest !== current.newest || (run.newest ?? run.first - 1) >= run.published) caughtUpAt = Date.now();
  current = run;
  document.title = `${run.name} · Lockstep`;
  show($("name"), run.name);
  show($("phase"), phase(run));
  const about = [run.user, run.id, run.policy && `policy ${run.policy}`, run.nodes && count(run.nodes, "node")];
  show($("about"), about.filter(Boolean).join(" · "));
  show($("reason"), run.error ? "" : run.reason || run.diagnosis);
  show($("error"), run.error);
  $("error").hidden = !run.error;
  viewer.follow(run);
  showProgress(run);
  showUses(run.uses);
  showPlots(run);
}

function showProgress(run) {
  const stages = [["simulated", "simulation"], ["saved", ""], ["published", "analysis"]];
  const rows = stages.flatMap(([name, kind]) => {
    const bar = html("div", { class: kind });
    bar.style.width = `${(100 * (run[name] + 1)) / run.steps}%`;
    const done = `${number(run[name] + 1)} / ${number(run.steps)}`;
    return [html("span", { class: "dim" }, name), html("div", { class: "bar" }, bar), html("span", { id: name }, done)];
  });
  show($("progress"), ...rows);
  const { totals } = run, timed = run.stats.filter((each) => each.published_s !== null), pace = stepSeconds(timed);
  const moving = run.phase === "running" && pace && totals.wall_s - timed.at(-1).published_s < STALL_S + 2 * pace;
  const figures = [
    [`${run.saved - run.published} of ${LAG_STEPS_MAX}`, "lag"],
    [run.efficiency !== null ? percent(Math.min(1, run.efficiency)) : "–", "mean efficiency"],
    [pace ? duration(pace) : "–", "a step"],
    moving ? [duration(pace * (run.steps - run.published - 1)), "left"] : [totals.wall_s ? duration(totals.wall_s) : "–", "taken"],
    [number(totals.recoveries), totals.recoveries === 1 ? "recovery" : "recoveries"],
  ];
  show($("figures"), ...figures.map(([value, name]) => html("div", {}, html("b", {}, value), html("span", {}, name))));
}

function showUses(uses) {
  const painted = (tag, { label, colour }, flex = "") => {
    const element = html(tag, { title: label });
    Object.assign(element.style, { background: colour, flex });
    return element;
  };
  const listed = uses.filter((use) => use.share >= LISTED_FROM).toSorted((a, b) => b.share - a.share);
  $("spending").hidden = !uses.length;
  show($("shares"), ...uses.map((use) => painted("div", use, use.share)));
  show($("uses"), ...listed.map((use) => html("span", {}, painted("i", use), html("b", {}, percent(use.share)), use.label)));
}

function stepSeconds(stats) {
  const [from, to] = [stats.slice(-RECENT_STEPS)[0], stats.at(-1)];
  return to?.published_s > from?.published_s ? (to.published_s - from.published_s) / (to.step - from.step) : 0;
}

function showPlots(run) {
  const { stats } = run, steps = stats.map((each) => each.step);
  const byStep = { cursor: viewer.step, label: (step) => `step ${number(step)}` };
  $("ownership").hidden = !stats.length;
  // A new leader does not know its first steps' costs, cores or delays.
  const held = stats.map((each) => each.simulation_cores + each.analysis_cores || undefined);
  const costs = stats.map((each) => (each.simulation_core_s ?? NaN) / (each.simulation_core_s + each.analysis_core_s));
  const layers = [
    { kind: "analysis", area: true, ys: held },
    { kind: "simulation", area: true, ys: stats.map((each, index) => held[index] && each.simulation_cores) },
    { kind: "cost", ys: costs.map((share, index) => share * held[index]).map((each) => (Number.isNaN(each) ? null : each)) },
  ];
  draw($("cores"), steps, layers, { ...byStep, floor: 0 });
  const shown = Math.max(0, steps.findLastIndex((step) => step <= (viewer.step ?? Infinity)));
  const age = stats.length && steps[shown] !== viewer.step ? ` (step ${number(steps[shown])})` : "";
  const delay = (name, field) => {
    const ys = stats.map((each) => each[field] ?? undefined);
    return { ...byStep, name, value: number(ys[shown], 2) + age, xs: steps, ys, floor: 0 };
  };
  drawAll($("delays"), [delay("lag, in steps", "lag"), delay("computed to published, s", "latency_s")]);

  const title = ({ name, id }) => `${name} (${id.split("-").at(-1)})`;
  const compared = run.others.map((other, index) => ({ name: title(other), kind: `line other-${index}`, run: other }));
  const legend = compared.length ? [{ name: title(run), kind: "line" }, ...compared] : [];
  show($("compared"), ...legend.map(({ name, kind }) => html("span", { title: name }, html("i", { class: kind }), name)));
  const beneath = (find) => compared.flatMap(({ run: other, ...look }) => find(other).map((each) => ({ ...each, ...look })));
  const plots = run.series.map(withNaN).map(({ name, xs, ys, nulls, infinite, vague, is_sparse }) => {
    const warnings = [nulls && `NaN in ${count(nulls, "step")}`, infinite && `infinite in ${count(infinite, "step")}`, vague && `NaN or None in ${count(vague, "step")}`];
    const numbers = ys.filter(Number.isFinite), digits = digitsFor(Math.min(...numbers), Math.max(...numbers));
    const others = beneath((other) => other.series.filter((each) => each.name === name).map(withNaN));
    const value = number(viewer.values.get(name), digits) + viewer.age(name), warning = warnings.filter(Boolean).join(", ");
    return { ...byStep, name, warning, value, xs, ys, is_sparse, others, legend: others.length ? title(run) : name };
  });
  const lists = curves(viewer.values);
  for (const list of lists.slice(0, CURVES_MAX)) {
    const [name] = list, step = viewer.stepOf(name);
    const others = beneath((other) => {
      const [values, steps] = viewer.valuesOf(other);
      return curves(values).filter(([each]) => each === name).map((each) => ({ ...points(each), step: steps.get(name) }));
    }).map((other) => (other.step === step ? other : { ...other, name: `${other.name}, step ${number(other.step)}` }));
    const apart = [...new Set(others.map((other) => other.step))].filter((each) => each !== step).map((each) => number(each));
    const warning = apart.length ? `compared with step${apart.length > 1 ? "s" : ""} ${apart.join(", ")}` : "";
    plots.push({ name, warning, value: `at step ${number(step)}`, ...points(list), others, legend: others.length ? title(run) : name });
  }
  showCoverage(run, [...run.unplotted, ...lists.slice(CURVES_MAX).map(([name]) => name)]);
  // Without images, the plots take their place.
  const home = $("frames").hidden ? $("stage") : $("measurements");
  if ($("plots").parentNode !== home) home.append($("compared"), $("plots"));
  $("stage").hidden = home !== $("stage");
  $("measurements").hidden = !plots.length || home !== $("measurements");
  drawAll($("plots"), plots);
}

// A series has only the steps with a number, so its nulls are NaN or infinity.
const withNaN = (series) => ({ ...series, ys: series.ys.map((each, at) => each ?? series.signs[series.xs[at]] * Infinity) });

// The last few steps of a running run are always on their way, which is not worth a note.
function showCoverage({ first, published, phase, newest, read, spent, uncounted }, unplotted) {
  const behind = Date.now() - caughtUpAt > 1000 * ARRIVING_S, arriving = phase === "running" && !behind;
  const steps = (arriving ? (newest ?? first - 1) : published) + 1 - first;
  const more = unplotted.length > NAMED_MAX ? ` and ${uncounted ? "over " : ""}${number(unplotted.length - NAMED_MAX)} more` : "";
  const notes = [
    behind && `These results are old: the run has published step ${number(published)}, which has not arrived here.`,
    read < steps && `The plots cover ${number(read)} of ${count(steps, "step")}.`,
    read < steps && spent && "A folder from “lockstep fetch” shows them all.",
    unplotted.length && `There is no room to plot ${unplotted.slice(0, NAMED_MAX).join(", ")}${more}.`,
  ].filter(Boolean);
  $("partial").hidden = !notes.length;
  $("partial").className = behind ? "warning" : "dim";
  show($("partial"), notes.join(" "));
}

// "rdf_r" is the x axis of "rdf". Any other suffix may as well be a measurement.
function curves(values) {
  const lists = [...values].filter(([, value]) => isCurve(value));
  const isAxis = ([axis, xs], [name, ys]) =>
    axis === `${name}_r` && xs.length === ys.length && xs.every((x, i) => !i || x > xs[i - 1]);
  const plotted = lists.filter((list) => !lists.some((other) => isAxis(list, other)));
  return plotted.map((list) => [...list, lists.find((other) => isAxis(other, list))?.[1]]);
}

function points([, list, axis]) {
  const [xs, ys] = Array.isArray(list[0])
    ? [0, 1].map((at) => list.toSorted(([a], [b]) => a - b).map((point) => point[at]))
    : [axis ?? [...list.keys()], list];
  const kept = extremes(ys, CURVE_STRETCHES), thin = (all) => kept.map((at) => all[at]);
  return { xs: thin(xs), ys: thin(ys) };
}
