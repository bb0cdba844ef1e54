// Draws the floor. Stills come once a second; between them each robot glides from where it was drawn to
// where it now is. The shelving is drawn once for each size and zoom, and copied under every picture.

const ISLANDS = ["#4da3ff", "#ffa63d", "#e879f9", "#a3e635", "#5fd8ea", "#fde047", "#b39dff", "#fb8fa5"];
const NO_ISLAND = "#66738a";
const STATION = "#e3e9f2";
const BAD = "#ff6474";
const QUEUE = "#ffc552";
const MARGIN_PX = 16;
const TURN = 2 * Math.PI;
const GOLDEN_ANGLE = 2.4;

/** By rank. Small islands change rank all the time, so they take their colour from their first robot. */
export function islandColours({ islands, island_sizes: sizes }) {
  return sizes.map((robots, rank) => {
    if (rank === 0 || (rank === 1 && robots >= islands.length / 10)) return ISLANDS[rank];
    return ISLANDS[2 + (Math.max(0, islands.indexOf(rank)) % (ISLANDS.length - 2))];
  });
}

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
  /** The robot that was clicked. */
  chosen = null;

  #view = { zoom: 1, x: 0, y: 0 };
  #ground = document.createElement("canvas");
  #glide = { began: 0, ms: 0 };

  constructor(canvas, plan, { onPoint, onChoose }) {
    Object.assign(this, { canvas, plan });
    this.rows = plan.setup.rows;
    this.columns = this.rows[0].length;
    this.from = new Float32Array(2 * plan.setup.robots);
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
      const before = sharing.get(cell) ?? 0;
      sharing.set(cell, before + 1);
      const [x, y] = this.#xy(cell);
      const [away, angle] = [0.8 * Math.sqrt(before), before * GOLDEN_ANGLE];
      this.to.set([x + away * Math.cos(angle), y + away * Math.sin(angle)], 2 * robot);
    });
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
    this.#drawInducts();
    this.#drawRobots();
    this.#drawMarks();
  }

  #xy(cell) {
    return [(cell % this.columns) + 0.5, Math.floor(cell / this.columns) + 0.5];
  }

  #screen([x, y]) {
    return [this.left + x * this.scale, this.top + y * this.scale];
  }

  /** Where on the screen a node is, by its name. */
  #find(name) {
    const [kind, number] = name.split("-");
    if (kind === "robot") return this.#screen(this.at.subarray(2 * number, 2 * number + 2));
    return this.#screen(this.#xy(this.plan[`${kind}s`][number]));
  }

  #lay() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    const fit = Math.min((width - 2 * MARGIN_PX) / this.columns, (height - 2 * MARGIN_PX) / this.rows.length);
    const scale = (this.scale = fit * this.#view.zoom);
    this.left = width / 2 + (this.#view.x - this.columns / 2) * scale;
    this.top = height / 2 + (this.#view.y - this.rows.length / 2) * scale;
    this.radius = Math.min(8, Math.max(1.6, 0.62 * scale));
    this.pen = sharp(this.canvas);

    const pen = sharp(this.#ground, width, height);
    pen.fillStyle = "#0e1420";
    pen.fillRect(0, 0, width, height);
    pen.translate(this.left, this.top);
    pen.scale(scale, scale);
    pen.fillStyle = "#131b2a";
    pen.fillRect(0, 0, this.columns, this.rows.length);
    for (const [letters, colour] of [[/@+/g, "#27334a"], [/S/g, "#2f7a68"]]) {
      pen.beginPath();
      this.rows.forEach((row, y) => {
        for (const run of row.matchAll(letters)) pen.rect(run.index, y, run[0].length, 1);
      });
      pen.fillStyle = colour;
      pen.fill();
    }
    this.draw(performance.now());
  }

  #drawRobots() {
    const { pen, frame, radius } = this;
    // One path for each colour and fill, since thousands of separate strokes would stutter.
    const paths = new Map();
    frame.islands.forEach((rank, robot) => {
      const key = (this.colours[rank] ?? NO_ISLAND) + frame.loaded[robot];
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

  #drawInducts() {
    const { pen, frame, radius } = this;
    const half = 1.9 * radius;
    pen.lineWidth = Math.max(1, 0.4 * radius);
    pen.font = `600 ${Math.max(10, 2.6 * radius)}px system-ui, sans-serif`;
    pen.textBaseline = "middle";
    this.plan.inducts.forEach((cell, number) => {
      const [x, y] = this.#screen(this.#xy(cell));
      const [queue, rank] = [frame.queues[number], frame.induct_islands[number]];
      pen.strokeStyle = rank > 0 ? this.colours[rank] : STATION;
      pen.beginPath();
      pen.roundRect(x - half, y - half, 2 * half, 2 * half, half / 3);
      pen.stroke();
      if (!queue) return;
      // The belt runs along the nearest wall, towards the middle, and is as long as its queue.
      const upright = Math.min(x - this.left, this.left + this.columns * this.scale - x) < 4 * this.scale;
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
    pen.lineWidth = 1.5;
    for (const [name, kind] of Object.entries(this.frame.down)) {
      const [x, y] = this.#find(name);
      const arm = 1.3 * radius;
      pen.strokeStyle = kind === "crash" ? BAD : QUEUE;
      pen.stroke(new Path2D(`M${x - arm} ${y - arm}l${2 * arm} ${2 * arm}m0 ${-2 * arm}l${-2 * arm} ${2 * arm}`));
    }
    for (const { last_seen: place, overdue } of this.troubles) {
      pen.strokeStyle = overdue ? QUEUE : BAD;
      if (place) ring(this.#screen([place.x + 0.5, place.y + 0.5]), 2 * radius + 4);
    }
    pen.strokeStyle = "#fff";
    if (this.chosen) ring(this.#find(this.chosen), radius + 4);
    if (!this.followed) return;
    const { state, robot, induct, eject } = this.followed;
    const names = { claimed: [robot, induct, eject], picked_up: [robot, eject], delivered: [eject] }[state];
    const stops = (names ?? [induct, eject]).filter(Boolean).map((name) => this.#find(name));
    stops.forEach((stop) => ring(stop, 2 * radius + 4));
    pen.setLineDash([3, 5]);
    pen.stroke(new Path2D(stops.map((stop, i) => `${i ? "L" : "M"}${stop}`).join("")));
    pen.setLineDash([]);
  }

  #nearest(x, y) {
    let [best, least] = [null, 10];
    const counts = { robot: this.plan.setup.robots, induct: this.plan.inducts.length, eject: this.plan.ejects.length };
    for (const [kind, count] of Object.entries(counts)) {
      for (let number = 0; number < count; number++) {
        const [nodeX, nodeY] = this.#find(`${kind}-${number}`);
        const distance = Math.hypot(nodeX - x, nodeY - y);
        if (distance <= least) [best, least] = [`${kind}-${number}`, distance];
      }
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
      view.y = within(view.y + y, reach * this.rows.length);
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
      if (dragged) return;
      const name = this.#nearest(event.offsetX, event.offsetY);
      onChoose((this.chosen = name?.startsWith("robot") ? name : null));
    });
  }
}
