// Fleet control: the buttons that pause the fleet or a place and send a robot there, and the banner of a pause.

import { $, element, list, operate, some } from "./page.js";

export class Orders {
  constructor(floor) {
    const pause = (on) => operate({ command: "pause", place: $("pause-what").value || null, on });
    $("pause").addEventListener("click", () => pause(true));
    $("resume").addEventListener("click", () => confirm("Resume? Robots will start to move. Is everybody clear of them?") && pause(false));
    $("dispatch").addEventListener("submit", (event) => {
      event.preventDefault();
      operate({ command: "send", robot: floor.chosen, place: $("send-to").value });
    });
  }

  /** Only a site has `orders`. */
  show(orders) {
    if (!orders) return;
    const places = Object.keys(orders.places);
    list($("pause-what"), ["", ...places], (value) => element("option", { value }, value || "the whole fleet"));
    list($("send-to"), places, (value) => element("option", { value }, value));
    const paused = [...(orders.fleet_is_paused ? ["the whole fleet"] : []), ...orders.paused];
    $("paused").hidden = !paused.length;
    $("paused").textContent = `Paused: ${some(paused)}`;
  }
}
