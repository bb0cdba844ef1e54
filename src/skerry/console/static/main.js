// The page's clock. It either follows the fleet (`t` is null) or stands or plays at a time of the visitor's.

import { Controls } from "./controls.js";
import { showFigures, showRuling } from "./figures.js";
import { Floor } from "./floor.js";
import { Nodes } from "./nodes.js";
import { $, ask, clock, count, duration, element, keepOn, keepToken, list, sleep } from "./page.js";
import { Parcels } from "./parcels.js";

const LONGEST_GLIDE_S = 6;
const SITE_GLIDE_MS = 500; // a site's robots jump from one sighting to the next
const OLD_NEWS_S = 10;

keepToken();
let plan;
while (!plan) {
  plan = await ask("floor").catch(async (error) => {
    $("about").textContent = error.status ? error.message : "no answer";
    if (error.status === 401) $("token").hidden = false;
    await sleep(500);
  });
}
const [site, live] = [plan.mode === "site", plan.mode !== "replay"];
const about = `${plan.name} · ${count(plan.robots.length)} robots · ${plan.strategy}${live ? "" : " · replay"}`;
document.title = `Skerry: ${plan.name}`;
document.body.classList.toggle("site", site);
document.body.classList.toggle("current", !site);
document.body.classList.toggle("batteries", plan.chargers.length > 0);
$("token").hidden = !live;
$("news").hidden = !site;
$("cross-means").textContent = site ? "not heard" : "down";

let t = live ? null : Number(new URLSearchParams(location.hash.slice(1)).get("t"));
let playing = !location.hash.includes("#t=");
let frame = null; // on show
let present = null; // a site's latest, whatever is on show; in a run the same as `frame`
let statusAt = -Infinity;
let marks = [];

const floor = new Floor($("floor"), plan, {
  onPoint(node, x, y) {
    $("tip").hidden = !node;
    if (node) $("tip").textContent = `${nodes.both(node)}: ${nodes.facts(node).slice(0, 3).join("; ")}`;
    const left = Math.max(0, Math.min(x + 12, $("stage").clientWidth - $("tip").offsetWidth));
    $("tip").style.translate = `${left}px ${Math.max(0, y - 26)}px`;
  },
  onChoose: (node) => nodes.choose(node),
});
const nodes = new Nodes(plan, floor);
const parcels = new Parcels(plan, floor, nodes, () => t);
const controls = plan.mode === "live" ? new Controls(plan, floor, parcels) : null;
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

async function askForFrame(query) {
  try {
    const answer = await ask("frame", query);
    $("about").textContent = about;
    return answer.frame;
  } catch (error) {
    const silence = site ? "no answer from the console" : "no answer: the fleet has stopped";
    $("about").textContent = `${about} · ${site && error.status ? error.message : silence}`;
    throw error;
  }
}

async function nextFrame() {
  const following = t == null;
  // A frame lasts a second or two. In a live fleet the timeline grows meanwhile, so it is asked for all the same.
  const due = following || !frame || t < frame.t || t >= frame.t + (site ? 2.2 : 1) || performance.now() > frame.got + 1000;
  if (!due) return;
  const fresh = await askForFrame(following ? { after: frame?.t } : { t });
  const latest = site && !following ? await askForFrame({}) : fresh;
  if (following !== (t == null)) return;
  if (latest.version !== plan.version) return location.reload(); // the site has a new plan
  const gap = frame ? fresh.t - frame.t : -1;
  const glideMs = site ? SITE_GLIDE_MS : 1100 * gap;
  if (gap) floor.show(fresh, playing && gap > 0 && gap < LONGEST_GLIDE_S ? glideMs / speed() : 0);
  frame = Object.assign(fresh, { got: performance.now() });
  present = Object.assign(latest, { firstGot: latest.t === present?.t ? present.firstGot : performance.now() });
  showFigures(frame, plan);
  nodes.show(frame, present);
  showTimeline();
}

/** How old a site's news is. It goes on ageing while the console itself doesn't answer. */
function showNews() {
  if (!present) return;
  const answering = present.stations.filter((station) => !["down", "retired"].includes(station.state)).length;
  const expected = present.stations.filter((station) => station.state !== "retired").length;
  const stations = `${answering} of ${expected} induct stations answer`;
  const age = present.news_age_s + (performance.now() - present.firstGot) / 1000;
  document.body.classList.toggle("current", Math.max(age, (performance.now() - statusAt) / 1000) <= OLD_NEWS_S);
  const [className, textContent] =
    age > OLD_NEWS_S ? ["bad", `No news for ${duration(age)}`]
    : t != null ? ["warn", `The floor as it was at ${clock(frame.t)}; parcels and problems as they are now`]
    : [answering < expected ? "warn" : "good", `News ${duration(age)} old · ${stations}`];
  Object.assign($("news"), { className, textContent });
}

async function nextStatus() {
  const askedAt = performance.now();
  const status = await ask("status", { t });
  [marks, statusAt] = [status.marks, askedAt];
  if (status.promises) showRuling(status.promises, t);
  parcels.showTroubles(status.troubles, status.silent);
  nodes.showDeliveries(status.by_chute, status.by_destination, !status.silent.length);
  $("archive").textContent = status.archive;
  $("archive-warning").textContent = status.archive_warning;
  controls?.showMarks(marks, askedAt);
}

let drawnAt = performance.now();
function paint(now) {
  if (frame && t != null && playing) {
    t += (speed() * Math.min(250, Math.max(0, now - drawnAt))) / 1000;
    if (t >= frame.last) live ? setTime(null) : setTime(frame.last, false);
  }
  drawnAt = now;
  if (frame) {
    $("slider").value = t ?? frame.t;
    $("clock").textContent = clock(t ?? frame.t);
  }
  floor.draw(now);
  requestAnimationFrame(paint);
}

$("live").hidden = !live;
$("live").addEventListener("click", () => setTime(null, true));
$("slider").addEventListener("input", () => setTime($("slider").valueAsNumber, false));
$("play").addEventListener("click", () => {
  const over = !live && t >= frame.last;
  setTime(over ? frame.first : (t ?? frame.t), !playing);
});
setTime(t);
keepOn(nextFrame, 30);
keepOn(nextStatus, 1000);
if (site) keepOn(showNews, 250);
keepOn(() => parcels.refresh(), 700);
requestAnimationFrame(paint);
