// Draws the floor. Frames come every second or two; between them each robot glides from where it was drawn to
// where it now is. The shelving is drawn once for each size and zoom, and copied under every picture.

const ISLANDS = ["#4da3ff", "#ffa63d", "#e879f9", "#a3e635", "#5fd8ea", "#fde047", "#b39dff", "#fb8fa5"];
const NO_ISLAND = "#66738a";
const STATION = "#e3e9f2";
const BAD = "#ff6474";
const QUEUE = "#ffc552";
const MOODS = { good: STATION, warn: QUEUE, bad: BAD, off: NO_ISLAND };
const CHARGING = "#4cd7a0";
const OLD_NEWS = "#4d6280";
const OLD_NEWS_S = 20;
const LOW_PERCENT = 5;
const NAMES_FROM_PX = 14; // when a cell is this wide, robots and eject stations are labelled
const MARGIN_PX = 26;
const TURN = 2 * Math.PI;
const GOLDEN_ANGLE = 2.4;
// What is painted on the floor, as paths from the middle of a cell.
const MARKS = {
  ">": "m-0.15 -0.3l0.3 0.3l-0.3 0.3",
  "<": "m0.15 -0.3l-0.3 0.3l0.3 0.3",
  "^": "m-0.3 0.15l0.3 -0.3l0.3 0.3",
  v: "m-0.3 -0.15l0.3 0.3l0.3 -0.3",
  P: "m-0.15 0.3v-0.6h0.2a0.17 0.17 0 0 1 0 0.34h-0.2",
};

/** By rank. Small islands change rank all the time, so they take their colour from their first robot. */
export function islandColours({ islands, island_sizes: sizes }) {
  return sizes.map((robots, rank) => {
    if (rank === 0 || (rank === 1 && robots >= islands.length / 10)) return ISLANDS[rank];
    return ISLANDS[2 + (Math.max(0, islands.indexOf(rank)) % (ISLANDS.length - 2))];
  });
}

/** From red to green, in ten steps. */
export const chargeColour = (percent) => `hsl(${14 * Math.min(9, Math.floor(percent / 10))} 75% 58%)`;

/** Sizes a canvas for the screen's pixels, and gives a context that counts in CSS pixels. */
export function sharp(canvas, width = canvas.clientWidth, height = canvas.clientHeight) {
  canvas.width = Math.max(1, Math.round(width * devicePixelRatio));
  canvas.height = Math.max(1, Math.round(height * devicePixelRatio));
  const pen = canvas.getContext("2d");
  pen.scale(devicePixelRatio, devicePixelRatio);
  return pen;
}

export class Floor {
  /** The parcel that is being followed, as the stations' API describes it. */
  followed = null;
  /** The parcels whose last known places are marked. */
  troubles = [];
  /** The name of the node that was clicked. */
  chosen = null;
  colourByCharge = false;

  #view = { zoom: 1, x: 0, y: 0 };
  #ground = document.createElement("canvas");
  #glide = { began: 0, ms: 0 };

  constructor(canvas, plan, { onPoint, onChoose }) {
    Object.assign(this, { canvas, plan });
    this.robots = new Map(plan.robots.map((name, robot) => [name, robot]));
    // The cells of a LIF layout are in metres, with y running upwards. They are drawn from its top left corner.
    this.isGraph = plan.cells.length > 0;
    this.corner = plan.cells.reduce(([x, y], cell) => [Math.min(x, cell.x), Math.max(y, cell.y)], [Infinity, -Infinity]);
    const extent = plan.cells.map((cell) => this.#point(cell)).reduce(([x, y], point) => [Math.max(x, point[0] + 0.5), Math.max(y, point[1] + 0.5)], [0, 0]);
    [this.columns, this.height] = this.isGraph ? extent : [plan.rows[0].length, plan.rows.length];
    this.from = new Float32Array(2 * plan.robots.length);
    this.at = this.from.slice();
    this.to = this.from.slice();
    new ResizeObserver(() => this.#lay()).observe(canvas);
    this.#listen(onPoint, onChoose);
  }

  show(frame, glideMs) {
    this.from.set(this.at);
    // Robots that share a cell, as they do at a dock, are fanned out round it so that all can be seen.
    const sharing = new Map();
    frame.cells.forEach((cell, robot) => {
      if (cell < 0) return this.to.set([NaN, NaN], 2 * robot); // never seen, or towed; nothing is drawn there
      const before = sharing.get(cell) ?? 0;
      sharing.set(cell, before + 1);
      const [x, y] = this.#xy(cell);
      const [away, angle] = [0.8 * Math.sqrt(before), before * GOLDEN_ANGLE];
      this.to.set([x + away * Math.cos(angle), y + away * Math.sin(angle)], 2 * robot);
    });
    this.from.forEach((value, i) => Number.isNaN(value) && (this.from[i] = this.to[i]));
    this.outOfService = new Set(frame.out_of_service);
    this.colours = islandColours(frame);
    this.#glide = { began: performance.now(), ms: this.frame ? glideMs : 0 };
    this.frame = frame;
  }

  draw(now) {
    if (!this.frame || !this.pen) return;
    const { began, ms } = this.#glide;
    const part = ms ? Math.max(0, Math.min(1, (now - began) / ms)) : 1;
    for (let i = 0; i < this.at.length; i++) this.at[i] = this.from[i] + part * (this.to[i] - this.from[i]);
    this.pen.drawImage(this.#ground, 0, 0, this.canvas.clientWidth, this.canvas.clientHeight);
    this.#drawPlaces();
    this.#drawInducts();
    this.#drawRobots();
    this.#drawMarks();
    if (this.scale >= NAMES_FROM_PX) this.#drawNames();
  }

  /** As the stations' API gives it. */
  place(cell) {
    if (this.isGraph) return this.plan.cells[cell] ?? { x: NaN, y: NaN };
    return { x: cell % this.columns, y: Math.floor(cell / this.columns) };
  }

  #point({ x, y }) {
    if (!this.isGraph) return [x + 0.5, y + 0.5];
    return [(x - this.corner[0]) / this.plan.cell_m + 0.5, (this.corner[1] - y) / this.plan.cell_m + 0.5];
  }

  #xy(cell) {
    return this.#point(this.place(cell));
  }

  #screen([x, y]) {
    return [this.left + x * this.scale, this.top + y * this.scale];
  }

  /** Where on the screen a node is, by its name. Not a number, if it has no known place. */
  #find(name) {
    const robot = this.robots.get(name);
    if (robot != null) return this.#screen(this.at.subarray(2 * robot, 2 * robot + 2));
    return this.#screen(this.#xy(this.plan.inducts[name] ?? this.plan.ejects[name] ?? NaN));
  }

  #lay() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const fit = Math.min((width - 2 * MARGIN_PX) / this.columns, (height - 2 * MARGIN_PX) / this.height);
    const scale = (this.scale = fit * this.#view.zoom);
    this.left = width / 2 + (this.#view.x - this.columns / 2) * scale;
    this.top = height / 2 + (this.#view.y - this.height / 2) * scale;
    this.radius = Math.min(8, Math.max(1.6, (this.plan.solid ? 0.46 : 0.62) * scale));
    this.pen = sharp(this.canvas);

    const pen = sharp(this.#ground, width, height);
    pen.fillStyle = "#0e1420";
    pen.fillRect(0, 0, width, height);
    pen.translate(this.left, this.top);
    pen.scale(scale, scale);
    pen.fillStyle = "#131b2a";
    pen.fillRect(0, 0, this.columns, this.height);
    pen.beginPath();
    (this.isGraph ? [] : this.plan.rows).forEach((row, y) => {
      for (const run of row.matchAll(/@+/g)) pen.rect(run.index, y, run[0].length, 1);
    });
    pen.fillStyle = "#27334a";
    pen.fill();
    for (const [cells, colour] of [[this.plan.lines, "#29271c"], [this.plan.berths, "#4a4220"]]) {
      pen.fillStyle = colour;
      for (const [x, y] of cells.map((cell) => this.#xy(cell))) pen.fillRect(x - 0.5, y - 0.5, 1, 1);
    }
    pen.strokeStyle = "#41537a";
    pen.lineWidth = 0.1;
    const letters = (this.plan.layout.length ? this.plan.layout : this.plan.rows).join("");
    for (const mark of letters.matchAll(/[<>^vP]/g)) pen.stroke(new Path2D(`M${this.#xy(mark.index)}${MARKS[mark[0]]}`));
    this.#drawSteps(pen);
    pen.fillStyle = "#2f7a68";
    for (const [x, y] of Object.values(this.plan.ejects).map((cell) => this.#xy(cell))) pen.fillRect(x - 0.5, y - 0.5, 1, 1);
    pen.strokeStyle = "#7f9a45";
    pen.lineWidth = Math.max(0.08, 1 / scale);
    for (const [x, y] of this.plan.chargers.map((cell) => this.#xy(cell))) {
      pen.stroke(new Path2D(`M${x} ${y - 0.9}l0.9 0.9l-0.9 0.9l-0.9 -0.9z`));
    }
    this.draw(performance.now());
  }

  /** A line for each step of a graph, with an arrowhead on some of those that have no step back. */
  #drawSteps(pen) {
    const steps = new Set(this.plan.steps.map(String));
    pen.beginPath();
    for (const [from, to] of this.plan.steps) {
      const [[x, y], [toX, toY]] = [this.#xy(from), this.#xy(to)];
      pen.moveTo(x, y);
      pen.lineTo(toX, toY);
      if (from % 3 || steps.has(`${to},${from}`)) continue;
      const [tipX, tipY, angle] = [(x + 2 * toX) / 3, (y + 2 * toY) / 3, Math.atan2(y - toY, x - toX)];
      pen.moveTo(tipX + 0.35 * Math.cos(angle - 0.7), tipY + 0.35 * Math.sin(angle - 0.7));
      pen.lineTo(tipX, tipY);
      pen.lineTo(tipX + 0.35 * Math.cos(angle + 0.7), tipY + 0.35 * Math.sin(angle + 0.7));
    }
    pen.stroke();
  }

  #colourOf(name, robot) {
    const { frame } = this;
    const charge = frame.charges[robot];
    if (frame.down[name] || this.outOfService.has(name)) return NO_ISLAND;
    if (this.colourByCharge && charge >= 0) return chargeColour(charge);
    if (frame.activities[robot] === "paused") return QUEUE;
    if (frame.activities[robot] === "charging") return CHARGING;
    if (charge >= 0 && charge < LOW_PERCENT) return BAD;
    if (this.plan.mode === "site") return frame.ages_s[robot] > OLD_NEWS_S ? OLD_NEWS : ISLANDS[0];
    return this.colours[frame.islands[robot]] ?? NO_ISLAND;
  }

  #drawRobots() {
    const { pen, frame, radius } = this;
    // One path for each colour and fill, since thousands of separate strokes would stutter.
    const paths = new Map();
    this.plan.robots.forEach((name, robot) => {
      const key = this.#colourOf(name, robot) + frame.loaded[robot];
      if (!paths.has(key)) paths.set(key, new Path2D());
      const x = this.left + this.at[2 * robot] * this.scale;
      const y = this.top + this.at[2 * robot + 1] * this.scale;
      const r = frame.loaded[robot] ? radius : 0.82 * radius;
      paths.get(key).moveTo(x + r, y);
      paths.get(key).arc(x, y, r, 0, TURN);
    });
    pen.lineWidth = 0.38 * radius;
    for (const [key, path] of paths) {
      pen.fillStyle = pen.strokeStyle = key.slice(0, -1);
      key.endsWith("1") ? pen.fill(path) : pen.stroke(path);
    }
  }

  /** The plan's places, of which the paused ones are filled, and a line from each robot that is held up to the cell that is taken. */
  #drawPlaces() {
    const { pen, frame } = this;
    Object.assign(pen, { lineWidth: 1, font: "11px system-ui, sans-serif", textAlign: "left", textBaseline: "top" });
    for (const [name, [x1, y1, x2, y2]] of Object.entries(frame.orders?.places ?? {})) {
      const [[ax, ay], [bx, by]] = [{ x: x1, y: y1 }, { x: x2, y: y2 }].map((corner) => this.#screen(this.#point(corner)));
      const box = [Math.min(ax, bx) - this.scale / 2, Math.min(ay, by) - this.scale / 2, Math.abs(bx - ax) + this.scale, Math.abs(by - ay) + this.scale];
      const isPaused = frame.orders.paused.includes(name);
      pen.fillStyle = pen.strokeStyle = isPaused ? QUEUE : NO_ISLAND;
      pen.strokeRect(...box);
      pen.fillText(name, box[0] + 3, box[1] + 3);
      pen.fillStyle = `${QUEUE}30`;
      if (isPaused) pen.fillRect(...box);
    }
    pen.strokeStyle = BAD;
    pen.lineWidth = 2;
    pen.stroke(new Path2D(frame.waits.map(([name, cell]) => `M${this.#find(name)}L${this.#screen(this.#xy(cell))}`).join("")));
  }

  #drawInducts() {
    const { pen, frame, radius } = this;
    const half = 1.9 * radius;
    pen.lineWidth = Math.max(1, 0.4 * radius);
    const fontPx = Math.min(13, Math.max(10, 2.6 * radius));
    pen.font = `600 ${fontPx}px system-ui, sans-serif`;
    pen.textBaseline = "middle";
    Object.entries(this.plan.inducts).forEach(([name, cell], number) => {
      const [x, y] = this.#screen(this.#xy(cell));
      const [queue, rank] = [frame.queues[number], frame.induct_islands[number]];
      pen.strokeStyle = rank > 0 ? this.colours[rank] : MOODS[frame.stations[number].mood];
      pen.beginPath();
      pen.roundRect(x - half, y - half, 2 * half, 2 * half, half / 3);
      pen.stroke();
      // Its number stands on the side of the nearest wall, and its belt, as long as its queue, runs along that wall.
      const [width, height] = [this.columns * this.scale, this.height * this.scale];
      const upright = Math.min(x - this.left, this.left + width - x) < 4 * this.scale;
      const outwards = (upright ? x - this.left < width / 2 : y - this.top < height / 2) ? -1 : 1;
      pen.fillStyle = pen.strokeStyle;
      pen.textAlign = !upright ? "center" : outwards < 0 ? "right" : "left";
      const [dx, dy] = upright ? [outwards * (half + 3), 0] : [0, outwards * (half + fontPx / 2 + 2)];
      if (this.scale > 2) pen.fillText(this.scale < NAMES_FROM_PX || upright ? name.split("-")[1] : (this.plan.labels[name] ?? name), x + dx, y + dy + 1);
      if (queue <= 0) return;
      const length = half * (1 + (7 * queue) / this.plan.queue);
      pen.fillStyle = queue >= this.plan.queue ? BAD : QUEUE;
      pen.textAlign = upright ? "center" : "left";
      if (upright) pen.fillRect(x - half / 2, y + 1.4 * half, half, length);
      else pen.fillRect(x + 1.4 * half, y - half / 2, length, half);
      if (upright) pen.fillText(queue, x, y + 1.4 * half + length + 8);
      else pen.fillText(queue, x + 1.4 * half + length + 3, y + 1);
    });
  }

  #drawMarks() {
    const { pen, radius } = this;
    const ring = ([x, y], r) => {
      pen.beginPath();
      pen.arc(x, y, r, 0, TURN);
      pen.stroke();
    };
    pen.lineWidth = 2;
    for (const [name, kind] of Object.entries(this.frame.down)) {
      const [x, y] = this.#find(name);
      if (Number.isNaN(x)) continue;
      const arm = Math.max(5, 1.3 * radius);
      pen.strokeStyle = kind === "pause" ? QUEUE : this.outOfService.has(name) ? NO_ISLAND : BAD;
      pen.stroke(new Path2D(`M${x - arm} ${y - arm}l${2 * arm} ${2 * arm}m0 ${-2 * arm}l${-2 * arm} ${2 * arm}`));
    }
    for (const [name, { full }] of Object.entries(this.frame.chutes)) {
      const [[x, y], half] = [this.#find(name), Math.max(4, 1.4 * radius)];
      pen.strokeStyle = full ? QUEUE : NO_ISLAND;
      pen.strokeRect(x - half, y - half, 2 * half, 2 * half);
    }
    pen.lineWidth = 1.5;
    for (const { last_seen: place, overdue, state } of this.troubles) {
      pen.strokeStyle = overdue ? QUEUE : BAD;
      if (place && (overdue || state === "undeliverable")) ring(this.#screen(this.#point(place)), 2 * radius + 4);
    }
    pen.strokeStyle = "#fff";
    if (this.chosen) ring(this.#find(this.chosen), 2 * radius + 7);
    if (!this.followed) return;
    const { state, robot, induct, eject } = this.followed;
    const names = { claimed: [robot, induct, eject], picked_up: [robot, eject], delivered: [eject] }[state];
    const stops = (names ?? [induct, eject]).map((name) => this.#find(name)).filter(([x]) => !Number.isNaN(x));
    stops.forEach((stop) => ring(stop, 2 * radius + 4));
    pen.setLineDash([3, 5]);
    pen.stroke(new Path2D(stops.map((stop, i) => `${i ? "L" : "M"}${stop}`).join("")));
    pen.setLineDash([]);
  }

  #drawNames() {
    const { pen, radius, canvas } = this;
    pen.font = "11px system-ui, sans-serif";
    pen.textAlign = "center";
    // A label is left out where it would run into another, or into an induct station's crowd.
    const taken = Object.keys(this.plan.inducts).map((name) => [...this.#find(name), 45, 42]);
    const label = (name, text, below) => {
      const [x, nodeY] = this.#find(name);
      const [y, reach] = [nodeY + below * (radius + 8), pen.measureText(text).width / 2];
      if (!(x > 0 && y > 0 && x < canvas.clientWidth && y < canvas.clientHeight)) return;
      if (taken.some(([tx, ty, across, down]) => Math.abs(x - tx) < across + reach && Math.abs(y - ty) < down)) return;
      taken.push([x, y, reach + 3, 12]);
      pen.fillText(text, x, y);
    };
    pen.fillStyle = "#f2f6fc"; // a chute's number may lie on its green cell
    for (const name of Object.keys(this.plan.ejects)) label(name, this.plan.labels[name] ?? name.split("-")[1], 1);
    pen.fillStyle = "#8a97ab";
    this.plan.robots.forEach((name, robot) => {
      const charge = this.frame.charges[robot];
      label(name, (this.plan.labels[name] ?? name.split("-")[1]) + (charge < 0 ? "" : ` · ${charge}%`), -1);
    });
  }

  #nearest(x, y) {
    let [best, least] = [null, Math.max(10, 2 * this.radius)];
    if (!this.frame) return null;
    for (const name of [...this.plan.robots, ...Object.keys(this.plan.ejects), ...Object.keys(this.plan.inducts)]) {
      const [nodeX, nodeY] = this.#find(name);
      const distance = Math.hypot(nodeX - x, nodeY - y);
      if (distance <= least) [best, least] = [name, distance];
    }
    return best;
  }

  #listen(onPoint, onChoose) {
    const { canvas } = this;
    const view = this.#view;
    let dragged = false;
    const pan = (x, y) => {
      const reach = (1 - 1 / view.zoom) / 2;
      const within = (value, limit) => Math.max(-limit, Math.min(limit, value));
      view.x = within(view.x + x, reach * this.columns);
      view.y = within(view.y + y, reach * this.height);
      this.#lay();
    };
    canvas.addEventListener("wheel", (event) => {
      event.preventDefault();
      const zoom = Math.max(1, Math.min(12, view.zoom * Math.exp(-event.deltaY / 500)));
      // The cell under the pointer stays there.
      const shift = (view.zoom / zoom - 1) / this.scale;
      view.zoom = zoom;
      pan((event.offsetX - canvas.clientWidth / 2) * shift, (event.offsetY - canvas.clientHeight / 2) * shift);
    }, { passive: false });
    canvas.addEventListener("pointerdown", () => (dragged = false));
    canvas.addEventListener("pointerleave", () => onPoint(null));
    canvas.addEventListener("pointermove", (event) => {
      if (!event.buttons) return onPoint(this.#nearest(event.offsetX, event.offsetY), event.offsetX, event.offsetY);
      dragged ||= view.zoom > 1;
      pan(event.movementX / this.scale, event.movementY / this.scale);
    });
    canvas.addEventListener("click", (event) => {
      if (!dragged) onChoose(this.#nearest(event.offsetX, event.offsetY));
    });
  }
}
