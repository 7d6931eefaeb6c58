// The ranger's own position, by his phone. It is only drawn, and never sent to the site.

import { byId, metres } from "./dom.js";
import { recall, remember } from "./session.js";

const POINTS = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"];
// A walker has moved some tens of metres in this long, so an older fix says how old it is.
const FRESH_MS = 60000;
const PERMISSION_DENIED = 1;
// A fix by satellites is better than this, even under trees.
const VAGUE_M = 50;

const lengthOf = (lengthM) => (lengthM < 1000 ? metres(lengthM) : `${(lengthM / 1000).toFixed(1)} km`);

export class OwnPosition {
  /** {lat, lon, accuracyM, timeMs}, or null. */
  fix = null;
  #watch = null;
  #page;

  /** `page` has render() and report(promise). */
  constructor(page) {
    this.#page = page;
    byId("me").onclick = () => this.#follow(this.#watch === null);
    if (recall("following")) this.#follow(true);
  }

  #follow(isWanted) {
    if (this.#watch !== null) navigator.geolocation.clearWatch(this.#watch);
    [this.#watch, this.fix, byId("me").ariaPressed] = [null, null, isWanted];
    remember("following", isWanted);
    if (!isWanted) return;
    this.#watch = navigator.geolocation.watchPosition(
      ({ coords, timestamp }) => {
        this.fix = { lat: coords.latitude, lon: coords.longitude, accuracyM: coords.accuracy, timeMs: timestamp };
        this.#page.render();
      },
      ({ code }) => {
        const refusal = isSecureContext
          ? "this browser may not use your position. Allow that in its settings."
          : "a browser gives your position only to a page on HTTPS. Ask the site's operator.";
        if (code === PERMISSION_DENIED) this.#follow(false);
        const cause = code === PERMISSION_DENIED ? refusal : "your phone has no fix yet.";
        this.#page.report(Promise.reject(new Error(cause)));
      },
      { enableHighAccuracy: true },
    );
  }

  /** Say how far a place is from the ranger and which way, if both are on the Earth. */
  wayTo(place) {
    if (!this.fix || place.lat === undefined) return "";
    const awayM = L.latLng(this.fix.lat, this.fix.lon).distanceTo([place.lat, place.lon]);
    const [from, to, east] = [this.fix.lat, place.lat, place.lon - this.fix.lon].map((deg) => (deg * Math.PI) / 180);
    const north = Math.cos(from) * Math.sin(to) - Math.sin(from) * Math.cos(to) * Math.cos(east);
    const bearing = Math.round((Math.atan2(Math.sin(east) * Math.cos(to), north) * 180) / Math.PI + 360) % 360;
    const age = Date.now() - this.fix.timeMs > FRESH_MS ? " of your last fix" : "";
    const { accuracyM } = this.fix;
    const doubt = accuracyM > VAGUE_M ? `, but your phone's fix is good only to ${lengthOf(accuracyM)}` : "";
    if (doubt && accuracyM >= awayM) return `Within ${lengthOf(awayM + accuracyM)}${age}${doubt}`;
    return `${lengthOf(awayM)} ${POINTS[Math.round(bearing / 45) % 8]} (${bearing}° true)${age}${doubt}`;
  }
}
