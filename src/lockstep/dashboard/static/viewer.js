// One step of the chosen run: the newest, or the one that the slider is on.

import { get, getJson } from "./api.js";
import { $, html, number, show } from "./dom.js";

const FRAME = /^frames\/(\w[\w .-]*-\d+\.(?:png|jpe?g))$/;
const FRAMES_MAX = 4, TEXTS_MAX = 12, TEXT_LENGTH_MAX = 200;

const isNumber = (each) => each === null || typeof each === "number";
const isFrame = (each) => typeof each === "string" && FRAME.test(each);
const isPoint = (each) => Array.isArray(each) && each.length === 2 && Number.isFinite(each[0]) && isNumber(each[1]);

export const isCurve = (value) =>
  Array.isArray(value) && value.length > 4 && (value.every(isNumber) || value.every(isPoint));

export class Viewer {
  step = null; // The one on the screen.
  values = new Map(); // By name: that step's value, or else the latest one before it.
  #steps = new Map(); // By name: the step that its value is from.
  #shown = "";
  #run = null;
  #live = true;
  #loading = false;
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
    $("slider").oninput = () => this.#setLive(false);
    $("live").onclick = () => this.#setLive(!this.#live);
  }

  follow(run) {
    const changed = run.id !== this.#run?.id;
    this.#run = run;
    if (changed) {
      [this.step, this.values, this.#shown] = [null, new Map(), ""];
      this.#paint([], "No result yet");
    }
    Object.assign($("slider"), { min: run.first, max: run.newest ?? run.first, disabled: run.newest === null });
    this.#setLive(this.#live || changed);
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
    if (live) $("slider").value = $("slider").max;
    this.#load();
  }

  // One request at a time, so that dragging the slider skips steps and builds no queue.
  async #load() {
    const id = this.#run.id, step = Number($("slider").value);
    if (this.#loading || $("slider").disabled) return;
    this.#loading = true;
    try {
      const path = (each) => `runs/${id}/steps/${each}`;
      const steps = [...(await getJson(`${path(step)}/earlier`)).reverse(), step], wanted = `${id} ${steps}`;
      if (wanted !== this.#shown) {
        const lines = await Promise.all(steps.map((each) => getJson(path(each))));
        const values = new Map(lines.flatMap((line) => Object.entries(line)));
        const from = new Map(lines.flatMap((line) => Object.keys(line).map((name) => [name, line.step])));
        const frames = [...values].filter(([, value]) => isFrame(value)).slice(0, FRAMES_MAX);
        const images = await Promise.all(frames.map(([name, value]) => image(path(from.get(name)), FRAME.exec(value)[1])));
        if (id === this.#run.id) {
          [this.step, this.values, this.#steps, this.#shown] = [step, values, from, wanted];
          this.#paint(images, "");
          const older = new Set(frames.map(([name]) => from.get(name)).filter((each) => each !== step));
          if (older.size) $("step").append(`, image of ${[...older].map((each) => number(each)).join(" and ")}`);
          this.#onChange();
        }
      }
    } catch (error) {
      $("step").textContent = `step ${number(step)} is out of reach`;
      this.#shown = "";
      $("step").title = error.message;
      return;
    } finally {
      this.#loading = false;
    }
    if (id !== this.#run.id || step !== Number($("slider").value)) this.#load();
  }

  #paint(images, otherwise) {
    $("frames").replaceChildren(...(images.length ? images : [otherwise]));
    $("frames").hidden = !images.length && !otherwise;
    $("step").textContent = this.step === null ? "" : `step ${number(this.step)}`;
    const texts = [...this.values]
      .filter(([, value]) => !isNumber(value) && !isCurve(value) && !isFrame(value))
      .map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)]);
    const row = ([name, text]) =>
      html("div", {}, html("dt", {}, name), html("dd", {}, text.slice(0, TEXT_LENGTH_MAX) + this.age(name)));
    show($("values"), ...texts.slice(0, TEXTS_MAX).map(row));
  }
}

async function image(path, name) {
  try {
    const blob = await (await get(`${path}/frames/${encodeURIComponent(name)}`)).blob();
    const element = html("img", { alt: name, src: URL.createObjectURL(blob) });
    await element.decode().finally(() => URL.revokeObjectURL(element.src));
    return element;
  } catch {
    return `${name} cannot be shown`;
  }
}
