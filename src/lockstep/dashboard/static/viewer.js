// One step of the chosen run: the newest, or the one that the slider is on.

import { isNotFinite } from "./axis.js";
import { get, getJson } from "./api.js";
import { $, html, number, show } from "./dom.js";

const FRAME = /^frames\/([^/]+-\d+\.(?:png|jpe?g))$/;
const TEXTS_MAX = 48, TEXT_LENGTH_MAX = 200;

const isNumber = (each) => each === null || typeof each === "number";
const isFrame = (each) => typeof each === "string" && FRAME.test(each);
const isPoint = (each) => Array.isArray(each) && each.length === 2 && Number.isFinite(each[0]) && isNumber(each[1]);

export const isCurve = (value) =>
  Array.isArray(value) && value.length > 4 && (value.every(isNumber) || value.every(isPoint));

export class Viewer {
  step = null; // The one on the screen.
  values = new Map(); // By name: that step's value, or else the latest one before it.
  #steps = new Map(); // By name: the step that its value is from.
  #lines = new Map(); // By step, and #images by path: those on the screen, which need no new request.
  #images = new Map();
  #compared = new Map(); // By the id of another run: the request that was made for it, and its values.
  #view = null; // The name of the one image to show, or null for all.
  #shown = "";
  #run = null;
  #live = true;
  #chosen = 0; // Where the slider was put. Its range is empty for a moment when the server starts anew.
  #loading = false;
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
    $("slider").oninput = () => {
      this.#chosen = $("slider").value;
      this.#setLive(false);
    };
    $("live").onclick = () => this.#setLive(!this.#live);
    $("views").onclick = ({ target }) => {
      if (target.matches("button")) this.#view = target.getAttribute("data-view");
      this.#load();
    };
  }

  follow(run) {
    const changed = run.id !== this.#run?.id, renewed = changed || run.edition !== this.#run.edition;
    this.#run = run;
    if (renewed) {
      [this.step, this.values, this.#lines, this.#images, this.#shown] = [null, new Map(), new Map(), new Map(), ""];
      this.#paint([], [], "No result yet");
    }
    Object.assign($("slider"), { min: run.first, max: run.newest ?? run.first, disabled: run.newest === null });
    this.#setLive(this.#live || changed);
  }

  // Another run's values at the step on the screen or its own nearest, and their steps. They arrive later.
  valuesOf({ id, edition, first, newest, dropped }) {
    const step = Math.max(first, Math.min(this.step, newest)), wanted = `${edition} ${step}`;
    const known = this.#compared.get(id) ?? { values: [new Map(), new Map()] };
    if (newest !== null && known.wanted !== wanted && !known.loading) {
      this.#compared.set(id, Object.assign(known, { loading: true }));
      const path = (each, part = "") => `runs/${id}/steps/${each}${part}?edition=${edition}`;
      getJson(path(step, "/earlier"))
        .then((earlier) => Promise.all([...earlier.reverse(), step].map((each) => getJson(path(each)))))
        .then((lines) => Object.assign(known, { wanted, values: merge(lines, dropped) }))
        .then(this.#onChange, () => {}) // The next refresh asks again.
        .finally(() => (known.loading = false));
    }
    return known.values;
  }

  stepOf(name) {
    return this.#steps.get(name) ?? this.step;
  }

  age(name) {
    return this.stepOf(name) === this.step ? "" : ` (step ${number(this.stepOf(name))})`;
  }

  #setLive(live) {
    this.#live = live;
    $("live").setAttribute("aria-pressed", live);
    if (live) this.#chosen = $("slider").max;
    $("slider").value = this.#chosen;
    this.#load();
  }

  // One request at a time, so that dragging the slider skips steps and builds no queue.
  async #load() {
    const { id, edition, dropped } = this.#run, step = Number($("slider").value), view = this.#view;
    if (this.#loading || $("slider").disabled) return;
    this.#loading = true;
    try {
      const path = (each, part = "") => `runs/${id}/steps/${each}${part}?edition=${edition}`;
      const steps = [...(await getJson(path(step, "/earlier"))).reverse(), step], wanted = `${edition} ${steps} ${view}`;
      if (wanted !== this.#shown) {
        const lines = await Promise.all(steps.map((each) => this.#lines.get(each) ?? getJson(path(each))));
        const [values, from] = merge(lines, dropped);
        const names = [...values.keys()].filter((name) => isFrame(values.get(name))).sort();
        const shown = names.includes(view) ? [view] : names, files = shown.map((name) => values.get(name));
        const load = (file, index) => this.#images.get(file) ?? image(path, from.get(shown[index]), FRAME.exec(file)[1]);
        const images = await Promise.all(files.map(load));
        if (edition === this.#run.edition) {
          const whole = images.every(Boolean); // Or else it is tried again.
          [this.step, this.values, this.#steps, this.#shown] = [step, values, from, whole ? wanted : ""];
          this.#lines = new Map(lines.map((line) => [line.step, line]));
          this.#images = new Map(files.map((file, index) => [file, images[index]]));
          this.#paint(names, shown, "");
          this.#onChange();
        }
      }
    } catch (error) {
      if (step === this.step && this.#shown) return; // It is on the screen already.
      const instead = this.step === null ? "" : `, so this is still step ${number(this.step)}`;
      show($("step"), html("span", { class: "warning", title: error.message }, `step ${number(step)} is out of reach${instead}`));
      this.#shown = "";
      return;
    } finally {
      this.#loading = false;
    }
    if (edition !== this.#run.edition || view !== this.#view || step !== Number($("slider").value)) this.#load();
  }

  #paint(names, shown, otherwise) {
    const figure = (name) => {
      const picture = this.#images.get(this.values.get(name)) ?? "It cannot be shown.";
      return html("figure", {}, picture, html("figcaption", {}, name + this.age(name)));
    };
    $("frames").replaceChildren(...(shown.length ? shown.map(figure) : [otherwise]));
    $("frames").hidden = !shown.length && !otherwise;
    const all = html("button", { "aria-pressed": shown.length > 1 }, `All ${names.length}`);
    const tab = (name) => html("button", { "data-view": name, "aria-pressed": shown.length === 1 && shown[0] === name }, name);
    $("views").hidden = names.length < 2;
    show($("views"), all, ...names.map(tab));
    const older = shown.length === 1 && this.age(shown[0]) ? `, image of ${number(this.stepOf(shown[0]))}` : "";
    show($("step"), this.step === null ? "" : `step ${number(this.step)}${older}`);
    const texts = [...this.values]
      .filter(([, value]) => !isNumber(value) && !isCurve(value) && !isFrame(value))
      .map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value, (_, each) => (isNotFinite(each) ? number(each) : each))]);
    const cut = (text) => (text.length > TEXT_LENGTH_MAX ? `${text.slice(0, TEXT_LENGTH_MAX)}…` : text);
    const label = (age) => age && html("dd", { class: "age" }, age);
    const row = ([name, text]) => html("div", {}, html("dt", {}, name), html("dd", {}, cut(text)), label(this.age(name)));
    const more = texts.length > TEXTS_MAX ? `and ${number(texts.length - TEXTS_MAX)} more` : "";
    show($("values"), ...texts.slice(0, TEXTS_MAX).map(row), more);
  }
}

// Each name's latest value, and its step. A null is no value, and a view that was steered away has none.
function merge(lines, dropped) {
  const values = new Map(), from = new Map(), { step } = lines.at(-1);
  const isOf = (view, name, value) => (view === null ? isFrame(value) : view ? name.startsWith(`${view}.`) : name === "frame");
  const isGone = (name, value, at) => dropped.some(([since, view]) => at < since && since <= step && isOf(view, name, value));
  for (const { $not_finite, ...line } of lines) {
    for (const [name, value] of Object.entries(restored(line, $not_finite))) {
      if (value === null || isGone(name, value, line.step)) continue;
      values.set(name, value);
      from.set(name, line.step);
    }
  }
  return [values, from];
}

// Puts NaN and infinity back where JSON has a null, as protocol/not_finite.py describes.
function restored(value, marks) {
  if (typeof marks !== "object") return marks ? Number(marks.replace("inf", "Infinity")) : value;
  const parts = Object.entries(value).map(([key, part]) => [key, Object.hasOwn(marks, key) ? restored(part, marks[key]) : part]);
  return Array.isArray(value) ? parts.map(([, part]) => part) : Object.fromEntries(parts);
}

async function image(path, step, name) {
  try {
    const blob = await (await get(path(step, `/frames/${encodeURIComponent(name)}`))).blob();
    const element = html("img", { alt: name, src: URL.createObjectURL(blob) });
    await element.decode().finally(() => URL.revokeObjectURL(element.src));
    return element;
  } catch {
    return null;
  }
}
