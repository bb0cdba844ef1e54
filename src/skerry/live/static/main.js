// The page's clock. It either follows the fleet (`t` is null) or stands or plays at a time of the visitor's.

import { Controls } from "./controls.js";
import { showFigures, showRuling } from "./figures.js";
import { Floor } from "./floor.js";
import { $, ask, clock, count, element, keepOn, list, sleep } from "./page.js";
import { Parcels } from "./parcels.js";

const LONGEST_GLIDE_S = 6;

let plan;
while (!(plan = await ask("floor").catch(() => null))) await sleep(500);
const { name, robots, strategy } = plan.setup;
const about = `${name} · ${count(robots)} robots · ${strategy}${plan.live ? "" : " · replay"}`;
document.title = `Skerry: ${name}`;

let t = plan.live ? null : Number(new URLSearchParams(location.hash.slice(1)).get("t"));
let playing = !location.hash.includes("#t=");
let frame = null;
let marks = [];

const floor = new Floor($("floor"), plan, {
  onPoint(node, x, y) {
    $("tip").hidden = !node;
    $("tip").textContent = [node, frame?.down[node]].filter(Boolean).join(", ");
    $("tip").style.translate = `${Math.min(x + 12, $("stage").clientWidth - 130)}px ${Math.max(0, y - 26)}px`;
  },
  onChoose: (robot) => ($("crash").textContent = `Crash ${robot ?? "a robot"}`),
});
const parcels = new Parcels(floor, () => t);
const controls = plan.live ? new Controls(plan, floor, parcels) : null;
const speed = () => (t == null ? 1 : Number($("speed").value));

function setTime(time, play = playing) {
  [t, playing] = [time, play];
  $("play").textContent = playing ? "Pause" : "Play";
  $("live").classList.toggle("on", t == null);
}

function showTimeline() {
  Object.assign($("slider"), { min: frame.first, max: frame.last });
  const span = Math.max(1, frame.last - frame.first);
  const percent = (s) => `${(100 * Math.max(0, s)) / span}%`;
  const bars = marks.map(({ kind, nodes, start, end }) => {
    const from = Math.min(Math.max(start, frame.first), frame.last);
    const title = `${kind} at ${clock(start)}${nodes ? `, ${nodes} hit` : ""}`;
    // A fault that never ends would paint over all the later ones.
    const lasts = end ?? (kind === "split" || kind === "freeze" ? frame.last : from);
    return [kind, title, percent(from - frame.first), percent(Math.min(lasts, frame.last) - from)];
  });
  list($("marks"), bars, ([className, title, left, width]) => {
    const bar = element("div", { className, title });
    Object.assign(bar.style, { left, width });
    return bar;
  });
}

async function nextFrame() {
  const following = t == null;
  // A still lasts a second. In a live fleet the timeline grows meanwhile, so it is asked for all the same.
  const due = following || !frame || t < frame.t || t >= frame.t + 1 || performance.now() > frame.got + 1000;
  if (!due) return;
  let fresh;
  try {
    fresh = (await ask("frame", following ? { after: frame?.t } : { t })).frame;
  } finally {
    $("about").textContent = fresh ? about : `${about} · no answer: the fleet has stopped`;
  }
  if (following !== (t == null)) return;
  const gap = frame ? fresh.t - frame.t : -1;
  if (gap) floor.show(fresh, playing && gap > 0 && gap < LONGEST_GLIDE_S ? (1100 * gap) / speed() : 0);
  frame = Object.assign(fresh, { got: performance.now() });
  showFigures(frame, plan);
  showTimeline();
}

async function nextStatus() {
  const askedAt = performance.now();
  const status = await ask("status", { t });
  marks = status.marks;
  showRuling(status.ruling, t);
  parcels.showTroubles(status.troubles, status.silent);
  controls?.showMarks(marks, askedAt);
}

let drawnAt = performance.now();
function paint(now) {
  if (frame && t != null && playing) {
    t += (speed() * Math.min(250, Math.max(0, now - drawnAt))) / 1000;
    if (t >= frame.last) plan.live ? setTime(null) : setTime(frame.last, false);
  }
  drawnAt = now;
  if (frame) {
    $("slider").value = t ?? frame.t;
    $("clock").textContent = clock(t ?? frame.t);
  }
  floor.draw(now);
  requestAnimationFrame(paint);
}

$("live").hidden = !plan.live;
$("live").addEventListener("click", () => setTime(null, true));
$("slider").addEventListener("input", () => setTime($("slider").valueAsNumber, false));
$("play").addEventListener("click", () => {
  const over = !plan.live && t >= frame.last;
  setTime(over ? frame.first : (t ?? frame.t), !playing);
});
setTime(t);
keepOn(nextFrame, 30);
keepOn(nextStatus, 1000);
keepOn(() => parcels.refresh(), 700);
requestAnimationFrame(paint);
