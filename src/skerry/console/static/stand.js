// On the card of an induct station whose stand has stopped: a person says which parcel is at its head.

import { $, operate } from "./page.js";

export class StandForm {
  #induct = null;
  #stop = null;

  constructor() {
    const say = (head) => operate({ command: "name_head", induct: this.#induct, stop: this.#stop, head });
    $("stand").addEventListener("submit", (event) => {
      event.preventDefault();
      say($("head").value);
    });
    $("stand-empty").addEventListener("click", () => say(null));
  }

  /** `stopped` is the station's `stand_stop`. What was typed for an earlier stop does not count for a new one. */
  show(induct, stopped) {
    $("stand").hidden = !stopped;
    if (induct !== this.#induct || stopped?.stop !== this.#stop) $("head").value = "";
    [this.#induct, this.#stop] = [induct, stopped?.stop];
    const ended = stopped?.after.length ? ` (${stopped.after.join(", ")})` : "";
    $("stand-advice").textContent =
      `Its stand has stopped. Take off any parcel whose task has ended${ended}, and move any vehicle that has stalled in a pick. ` +
      "Then scan or type the barcode of the parcel that is first.";
  }
}
