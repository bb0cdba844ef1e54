// What stands around the floor: islands, the three figures with their charts, and the promises.

import { islandColours, sharp } from "./floor.js";
import { $, clock, count, element, list, seconds } from "./page.js";

const TREND_POINTS = 61;
const ISLANDS_LISTED = 5;

export function showFigures(frame, plan) {
  $("p99").textContent = seconds(frame.wait_p99_s.at(-1));
  $("p50").textContent = `p50 ${seconds(frame.wait_p50_s)}`;
  $("rate").textContent = count(frame.deliveries_an_hour.at(-1));
  $("delivered").textContent = `${count(frame.delivered)} delivered, ${count(frame.refused)} refused`;
  $("waiting").textContent = count(frame.queues.reduce((sum, queue) => sum + queue, 0));
  $("longest").textContent = `longest waiting ${seconds(frame.longest_wait_s)}`;
  trend($("waits"), frame.wait_p99_s, "#ffc552");
  trend($("rates"), frame.deliveries_an_hour, "#4cd7a0");
  bars($("queues"), frame.queues, plan.queue);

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

function trend(canvas, values, colour) {
  const pen = sharp(canvas);
  const { clientWidth: width, clientHeight: height } = canvas;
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

function bars(canvas, queues, full) {
  const pen = sharp(canvas);
  const { clientWidth: width, clientHeight: height } = canvas;
  const step = width / queues.length;
  queues.forEach((queue, station) => {
    pen.fillStyle = "#1b2535";
    pen.fillRect(station * step, 0, 0.75 * step, height);
    pen.fillStyle = queue >= full ? "#ff6474" : "#ffc552";
    pen.fillRect(station * step, height, 0.75 * step, (-height * queue) / full);
  });
}
