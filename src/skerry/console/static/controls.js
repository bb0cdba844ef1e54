// The buttons that make trouble in an emulated fleet.

import { $, attempt, send } from "./page.js";

const SPLIT_S = 90;
const CRASH_S = 30;

export class Controls {
  #split = null; // the number of the split that is in force
  #pressedAt = 0;

  constructor(plan, floor, parcels) {
    const robots = plan.robots.length;
    $("controls").hidden = false;

    this.#button("split", async () => {
      if (this.#split != null) {
        await send("DELETE", `faults/${this.#split}`);
        this.#showSplit(null);
        return "The two sides can hear each other again.";
      }
      const count = Math.ceil(robots / 3);
      this.#showSplit((await send("POST", "faults", { kind: "split", count, for_s: SPLIT_S })).number);
      return `The ${count} robots farthest west are cut off for ${SPLIT_S} s.`;
    });
    this.#button("crash", async () => {
      const nodes = floor.chosen?.startsWith("robot") ? [floor.chosen] : [];
      const hit = await send("POST", "faults", { kind: "crash", for_s: CRASH_S, nodes });
      return hit.nodes.length ? `${hit.nodes[0]} is down for ${CRASH_S} s.` : "No running robot was hit.";
    });
    this.#button("burst", async () => {
      const { tasks } = await send("POST", "bursts", { tasks: Math.ceil(robots / 3) });
      setTimeout(() => parcels.refresh(), 300);
      return `${tasks.length} parcels are on their way in.`;
    });
  }

  /** `askedAt` is when the marks were asked for: those from before a press know nothing of it. */
  showMarks(marks, askedAt) {
    if (askedAt < this.#pressedAt + 500) return;
    this.#showSplit(marks.find((mark) => mark.kind === "split" && mark.end == null)?.number ?? null);
  }

  #showSplit(number) {
    this.#split = number;
    $("split").textContent = number == null ? "Split the floor" : "End the split";
  }

  #button(id, press) {
    $(id).addEventListener("click", async () => {
      this.#pressedAt = Infinity;
      await attempt(press);
      this.#pressedAt = performance.now();
    });
  }
}
