// The square of ground that the page follows on a site that is too large to follow whole. No DOM.

import { BRIEF, get, nowS, sleep } from "./api.js";
import { EARTH, METRES_PER_DEGREE } from "./map.js";

// The calibration of so many arrays is 9 MB.
const MOST_ARRAYS = 25000;
// They make so many lines a second at peak. A site stays busy until it makes a tenth of that.
const BUSY_HZ = 2000;
const FIRST_COUNT_MS = 500;
// The square then holds about 8,000 arrays, and a day's patrol.
const HALF_SIDE_M = 12000;
// It is centred again once the middle of the map is this far from its own.
const STRAY_M = HALF_SIDE_M / 3;
const REGIONS_EVERY_S = 300;

export class Focus {
  /** Whether the site has too many arrays to load, and whether it also has too many sounds to follow. */
  isLarge = false;
  isBusy = false;
  /** It has a region's `frame` and `bbox_m`, or its `bbox`. It is null while there is no map, or no need. */
  area = null;
  #status = null;
  #space = null;
  #centre = null;
  #regions = { all: [], atS: -Infinity };

  /** The service's filter for the square. */
  get query() {
    return this.area ? { bbox: `${this.area.bbox ?? this.area.bbox_m}`, frame: this.area.frame } : {};
  }

  /** The feed tells only of near regions, so the rest are fetched now and then. Return whether they were. */
  async refresh(status) {
    this.isLarge = Object.values(status.arrays).reduce((a, b) => a + b) > MOST_ARRAYS;
    if (this.isLarge) await this.#countLines(status);
    const { all, atS, frames } = this.#regions;
    const isFresh = nowS() < atS + REGIONS_EVERY_S && frames === `${status.frames}` && all.some(({ frame }) => frame);
    if (!this.isLarge || isFresh) return false;
    const { regions } = await get("regions");
    // Regions take up a new frame a moment after the epoch does.
    const isSettled = regions.every(({ frame }) => !frame || status.frames.includes(frame));
    this.#regions = { all: regions, atS: isSettled ? nowS() : -Infinity, frames: `${status.frames}` };
    return true;
  }

  async #countLines(status) {
    const before = this.#status ?? status;
    this.#status = this.#status ? status : await sleep(FIRST_COUNT_MS).then(() => get("status", {}, BRIEF));
    const rateHz = (this.#status.cursor - before.cursor) / (this.#status.now - before.now);
    this.isBusy = rateHz > (this.isBusy ? BUSY_HZ / 10 : BUSY_HZ);
  }

  /** Return the regions that the feed has told of, which are given by name, and all the others. */
  withFarRegions(near) {
    return [...near.values(), ...this.#regions.all.filter(({ region }) => this.isLarge && !near.has(region))];
  }

  /** Keep the square under the map's middle, and return whether it has changed. */
  follow({ space, centre }) {
    space = this.isLarge ? space : null;
    if (space === this.#space && (space === null || centre.distanceTo(this.#centre) < STRAY_M)) return false;
    [this.#space, this.#centre, this.area] = [space, centre, space && squareRound(centre, space)];
    return true;
  }
}

function squareRound({ lat, lng }, space) {
  const north = HALF_SIDE_M / METRES_PER_DEGREE;
  const east = north / Math.cos((lat * Math.PI) / 180);
  const box = [((lng - east + 540) % 360) - 180, lat - north, ((lng + east + 540) % 360) - 180, lat + north];
  if (space === EARTH) return { bbox: box.map((degrees) => Number(degrees.toFixed(4))) };
  return { frame: space, bbox_m: box.map((degrees) => Math.round(degrees * METRES_PER_DEGREE)) };
}
