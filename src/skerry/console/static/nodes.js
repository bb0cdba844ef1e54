// The induct stations and mirrors by name, the list of what is wrong, and what is known of each node.

import { Card } from "./card.js";
import { $, count, duration, element, list, search } from "./page.js";

const NAMED_IN_FULL = 20; // with more induct stations, their buttons show only their numbers
const CHUTES_LISTED = 200;
const DOWN = { crash: "crashed", pause: "paused", flat: "flat battery", towed: "towed off the floor", silent: "not heard lately" };
const ACTIVITIES = { handling: "loading or unloading", estopped: "under an emergency stop", flat: "", drained: "parked" };

export class Nodes {
  constructor(plan, floor) {
    Object.assign(this, { plan, floor });
    const numbered = (names) => new Map(names.map((name, number) => [name, number]));
    this.robots = numbered(plan.robots);
    this.inducts = numbered(Object.keys(plan.inducts));
    this.ejects = numbered(Object.keys(plan.ejects));
    this.mirrors = numbered(plan.mirrors);
    const names = [...plan.robots, ...this.inducts.keys(), ...this.ejects.keys(), ...plan.mirrors];
    this.names = new Map(names.flatMap((name) => [[name, name], [this.label(name).toLowerCase(), name]]));
    // These buttons are made once and then changed, since one that is replaced under the pointer loses clicks.
    const many = this.inducts.size > NAMED_IN_FULL && !names.some((name) => this.inducts.has(name) && name in plan.labels);
    this.chips = [...this.inducts.keys(), ...plan.mirrors].map((name) => {
      const spans = [element("span", {}, many && this.inducts.has(name) ? name.split("-")[1] : this.label(name)), element("span", {})];
      return element("button", { onclick: () => this.choose(name), ariaLabel: this.both(name) }, ...spans);
    });
    $("stations").classList.toggle("many", many);
    $("stations").replaceChildren(...this.chips.map((chip) => element("li", {}, chip)));
    $("by-charge").addEventListener("change", () => (floor.colourByCharge = $("by-charge").checked));
    this.card = new Card(plan, this);
  }

  /** The name of the node with this name or label, in any case. */
  named(text) {
    return this.names.get(text.toLowerCase());
  }

  label(name) {
    return this.plan.labels[name] ?? name;
  }

  /** Logs, files and services go by the name. */
  both(name) {
    return name in this.plan.labels ? `${this.label(name)} (${name})` : name;
  }

  isDrained(name) {
    return this.ejects.has(name) ? !!this.frame.chutes[name]?.drained : this.frame.out_of_service.includes(name);
  }

  /** Unless the visitor is typing, the card is brought into sight. */
  choose(name, { typing } = {}) {
    this.floor.chosen = name;
    $("crash").textContent = `Crash ${this.robots.has(name) ? name : "a robot"}`;
    this.card.show(name);
    if (name && !typing) $("node").scrollIntoView({ block: "nearest" });
  }

  show(frame) {
    this.frame = frame;
    [...frame.stations, ...frame.mirrors].forEach(({ state, mood, detail }, number) => {
      const [chip, queue] = [this.chips[number], frame.queues[number] ?? 0];
      Object.assign(chip, { className: mood, title: [state, detail].filter(Boolean).join(": ") });
      chip.style.setProperty("--full", `${(100 * queue) / this.plan.queue}%`);
      chip.lastChild.textContent = mood === "good" || mood === "warn" ? queue || "" : state;
    });
    $("alerts-count").textContent = frame.alerts.length || "";
    // Only the nodes decide when the list is made anew. Their texts hold ages, and change all the time.
    list($("alerts"), frame.alerts.map(({ node, severe }) => [node, severe]), ([node, severe]) => {
      const properties = { className: severe ? "severe" : "mild", onclick: () => this.choose(node) };
      const heading = element("button", properties, element("b", {}, this.both(node)), " ", element("span", {}));
      return element("li", {}, heading, element("p", { className: "remedy" }), element("p", { className: "also faint" }));
    });
    frame.alerts.forEach(({ text, remedy, also }, number) => {
      const [heading, ...lines] = $("alerts").children[number].children;
      const texts = [text, remedy, also.map((line) => `Also: ${line}`).join("\n")];
      [heading.lastChild, ...lines].forEach((part, i) => part.textContent === texts[i] || (part.textContent = texts[i]));
    });
    const chutes = Object.entries(frame.chutes);
    $("chutes-section").hidden = !chutes.length;
    list($("chutes"), chutes, ([name, { state }]) => {
      const spans = [element("span", {}, this.label(name)), " ", element("span", { className: "faint" }, state)];
      return element("li", {}, element("button", { onclick: () => this.choose(name) }, ...spans));
    });
    this.card.show(this.floor.chosen);
  }

  /** What is known of a node, in short phrases, the most telling first. */
  facts(name) {
    const { frame } = this;
    if (!frame) return [];
    const outOfService = this.ejects.has(name) ? frame.chutes[name]?.state : this.isDrained(name) && "drained";
    const heard = (age) => age != null && (age < 0 ? "not heard yet" : `heard ${duration(age)} ago`);
    const place = (cell) => cell >= 0 && `at x=${this.floor.place(cell).x}, y=${this.floor.place(cell).y}`;
    const zone = this.plan.zones[name] && `in zone ${this.plan.zones[name]}`;
    if (this.mirrors.has(name)) {
      const { state, detail } = frame.mirrors[this.mirrors.get(name)];
      return [state, "holds copies of tasks, and has no belt", zone, detail].filter(Boolean);
    }
    if (this.inducts.has(name)) {
      const number = this.inducts.get(name);
      const { state, detail } = frame.stations[number];
      return [state, `${frame.queues[number]} of ${this.plan.queue} waiting`, place(this.plan.inducts[name]), zone, detail].filter(Boolean);
    }
    const trouble = [DOWN[frame.down[name]], outOfService].filter(Boolean);
    const { reason, area, space } = frame.drains[name] ?? {};
    const why = reason && `reason: ${reason}`;
    if (this.ejects.has(name)) {
      const age = frame.eject_ages_s[this.ejects.get(name)];
      const counted = (number, one, several) => number && `${count(number)} ${number === 1 ? one : several}`;
      const coming = counted(this.boundFor?.[name], "parcel is bound for it", "parcels are bound for it");
      const queue = counted(frame.eject_queues[name], "robot waits to unload", "robots wait to unload");
      return [trouble.join(", "), why, coming, queue, heard(age), place(this.plan.ejects[name])].filter(Boolean);
    }
    const robot = this.robots.get(name);
    const [activity, charge, cell] = [frame.activities[robot], frame.charges[robot], frame.cells[robot]];
    const doing = [...trouble, ACTIVITIES[activity] ?? activity, cell >= 0 && (frame.loaded[robot] ? "loaded" : "empty")];
    const sent = area && `${cell === space ? "in" : "sent to"} ${area}`;
    const facts = [doing.filter(Boolean).join(", ").replace("lately, ", "lately; it was "), sent, why, charge >= 0 && `${charge}% charge`, heard(frame.ages_s[robot]), place(cell)];
    return facts.filter(Boolean);
  }

  showDeliveries(byChute, byDestination, boundFor) {
    Object.assign(this, { deliveries: new Map(byChute), boundFor });
    const chutes = byChute.slice(0, CHUTES_LISTED).map(([name, parcels]) => [this.label(name), parcels]);
    for (const [id, counts] of [["by-chute", chutes], ["by-destination", byDestination]]) {
      list($(id), counts.map(([name]) => name), (name) => {
        const spans = [element("span", { title: name }, name), element("span", { className: "faint" })];
        return element("li", {}, element("button", { onclick: () => search(name) }, ...spans));
      });
      $(id).querySelectorAll(".faint").forEach((span, number) => (span.textContent = count(counts[number][1])));
    }
  }
}
