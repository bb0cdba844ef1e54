// What stands around the floor: the islands, the three figures with their charts, and the promises.

import { chargeColour, islandColours, sharp } from "./floor.js";
import { $, clock, count, duration, element, list, seconds, some } from "./page.js";

const TREND_POINTS = 61;
const ISLANDS_LISTED = 5;
const CHARGE_BINS = 20;
const AXIS_PX = 13;

/** A count that lacks some stations' parcels is only a lower bound. */
const counted = (number, isWhole) => (isWhole ? count(number) : number ? `at least ${count(number)}` : "an unknown number");

export function showFigures(frame, plan) {
  const isWhole = !frame.unread.length;
  $("p99").textContent = isWhole ? seconds(frame.wait_p99_s.at(-1)) : "unknown";
  $("p50").textContent = isWhole ? `p50 ${seconds(frame.wait_p50_s)}` : `not read: ${some(frame.unread)}`;
  $("rate").textContent = isWhole ? count(frame.deliveries_an_hour.at(-1)) : "unknown";
  const refused = frame.refused == null ? " in the last hour" : `, ${count(frame.refused)} refused`;
  $("delivered").textContent = `${counted(frame.delivered, isWhole)} delivered${refused}`;
  for (const label of document.querySelectorAll(".window")) label.textContent = `over ${duration(plan.window_s)}`;
  const known = frame.queues.filter((queue) => queue >= 0);
  const waiting = counted(known.reduce((sum, queue) => sum + queue, 0), known.length === frame.queues.length);
  $("waiting").textContent = `${waiting} on the belts${isWhole ? `, the longest for ${seconds(frame.longest_wait_s)}` : ""}`;
  const ago = `${duration(plan.trend_s)} ago`;
  trend($("waits"), frame.wait_p99_s, "#ffc552", ago, seconds);
  trend($("rates"), frame.deliveries_an_hour, "#4cd7a0", ago, count);
  showRobots(frame, plan);
  if (plan.mode !== "site") showIslands(frame);
}

function showRobots(frame, plan) {
  const up = plan.robots.map((name, robot) => robot).filter((robot) => !frame.down[plan.robots[robot]]);
  const seen = up.filter((robot) => frame.cells[robot] >= 0);
  const charges = seen.map((robot) => frame.charges[robot]).filter((charge) => charge >= 0);
  const outOfService = new Set(frame.out_of_service);
  const drained = seen.filter((robot) => outOfService.has(plan.robots[robot])).length;
  const others = {
    drained,
    loaded: seen.filter((robot) => frame.loaded[robot]).length,
    paused: seen.filter((robot) => frame.activities[robot] === "paused").length,
    charging: seen.filter((robot) => frame.activities[robot] === "charging").length,
    [plan.mode === "site" ? "not heard or flat" : "down"]: plan.robots.length - up.length,
    "not heard yet": up.length - seen.length,
  };
  $("working").textContent = count(seen.length - drained);
  const told = Object.entries(others).filter(([, number]) => number);
  $("others").textContent = told.map(([what, number]) => `${count(number)} ${what}`).join(", ");
  const mean = charges.reduce((sum, charge) => sum + charge, 0) / charges.length;
  $("mean-charge").textContent = charges.length ? `mean charge ${Math.round(mean)}%` : "";

  const canvas = $("charges");
  const pen = sharp(canvas);
  if (!charges.length) return;
  const bins = Array(CHARGE_BINS).fill(0);
  for (const charge of charges) bins[Math.min(CHARGE_BINS - 1, Math.floor((charge * CHARGE_BINS) / 100))]++;
  const [step, height] = [canvas.clientWidth / CHARGE_BINS, canvas.clientHeight - AXIS_PX];
  bins.forEach((robots, bin) => {
    pen.fillStyle = chargeColour((100 * bin) / CHARGE_BINS);
    pen.fillRect(bin * step, height, 0.85 * step, (-height * robots) / Math.max(...bins));
  });
  axis(canvas, pen, ["empty", "robots by charge", "full"]);
}

function showIslands(frame) {
  const [sizes, colours] = [frame.island_sizes, islandColours(frame)];
  const items = sizes.slice(0, ISLANDS_LISTED).map((robots, rank) => {
    const dot = element("i", { className: "dot loaded" });
    dot.style.color = colours[rank];
    const item = element("li", {}, dot, robots ? count(robots) : "a station");
    item.dataset.robots = robots;
    return item;
  });
  const heading = element("li", { className: "faint" }, `${sizes.length} island${sizes.length === 1 ? "" : "s"}`);
  $("islands").replaceChildren(heading, ...items, sizes.length > ISLANDS_LISTED ? "…" : "");
}

/** `t` is null for now. A replay shows a promise as broken from the time at which it broke. */
export function showRuling({ promises, until, note }, t) {
  const states = promises.map((promise) => {
    const broken = promise.broken_at != null && (t == null || promise.broken_at <= t);
    const judged = Object.entries(promise.judged).map(([what, number]) => `${count(number)} ${what}`);
    const mood = broken ? "broken" : promise.status === "not judged" ? "" : "kept";
    return [promise.title, mood, broken ? promise.example : `Judged: ${judged.join(", ") || "nothing"}`];
  });
  list($("promises"), states, ([name, mood, title]) =>
    element("li", { className: mood, title }, `${{ broken: "✗", kept: "✓" }[mood] ?? "–"} ${name}`),
  );
  $("ruling").textContent = [until != null && `judged to ${clock(until)}`, note].filter(Boolean).join("; ");
}

function trend(canvas, values, colour, ago, inWords) {
  const pen = sharp(canvas);
  if (!values.length) return;
  const [width, height] = [canvas.clientWidth, canvas.clientHeight - AXIS_PX];
  axis(canvas, pen, [ago, `highest ${inWords(Math.max(0, ...values))}`, "now"]);
  const top = 1.1 * Math.max(1, ...values);
  const points = values.flatMap((value, i) => {
    const x = width * (1 - (values.length - 1 - i) / (TREND_POINTS - 1));
    return value == null ? [] : [[x, (height - 1) * (1 - value / top)]];
  });
  if (!points.length) return;
  pen.fillStyle = `${colour}22`;
  pen.fill(new Path2D(`M${points.join("L")}V${height}H${points[0][0]}Z`));
  pen.strokeStyle = colour;
  pen.lineWidth = 1.5;
  pen.stroke(new Path2D(`M${points.join("L")}`));
}

/** Three labels under a chart: on the left, in the middle and on the right. */
function axis(canvas, pen, labels) {
  pen.font = "10px system-ui, sans-serif";
  pen.fillStyle = "#8a97ab";
  labels.forEach((label, place) => {
    pen.textAlign = ["left", "center", "right"][place];
    pen.fillText(label, (place * canvas.clientWidth) / 2, canvas.clientHeight - 2);
  });
}
