// The map. Leaflet pans, zooms and draws the basemap; everything live is painted on one canvas, because
// thousands of separate shapes would not keep up on a phone.
//
// A "space" is what can be drawn together: the Earth for every tied frame, or else one untied frame, whose
// metres are laid out around latitude 0, longitude 0.

import { nowS } from "./api.js";
import { element, toneOf } from "./dom.js";
import { labelOf } from "./regions.js";
import { tileLayer } from "./tiles.js";

export const EARTH = "earth";
export const METRES_PER_DEGREE = 111319.49;
const MOST_DRAWN = 5000; // More arrays than this take too long to draw twice a second.
const FRAME_MS = 16;
const MOST_DRAGGED = 1500; // The browser takes over a frame to fill more marks, which the page cannot time.
const NAME_CELL_PX = [110, 22]; // Only one of the basemap's names is written in each such box.
const THINNED_PX = 3; // This is about the size of the smallest mark for an array.
const TAP_PX = 22;
const PULSE_S = 3;
const MAX_PULSES = 20;
const MAX_POINTERS = 10;
const POINTER_PX = 18;
const FADE_S = 300;
const NAMES_M_PER_PX = 1.5;

export const spaceOf = (place) => (place.lat !== undefined || place.bbox ? EARTH : place.frame);
export const fromMetres = (x, y) => [y / METRES_PER_DEGREE, x / METRES_PER_DEGREE];
export const latLonOf = (place) =>
  place.lat !== undefined ? [place.lat, place.lon] : fromMetres(place.x, place.y);

export function boundsOf(region) {
  const [west, south, east, north] = region.bbox ?? region.bbox_m;
  if (!region.bbox) return L.latLngBounds(fromMetres(west, south), fromMetres(east, north));
  return L.latLngBounds([south, west], [north, east < west ? east + 360 : east]);
}

export class SiteMap {
  space = null;
  /** What to paint. Each part has `space`, or holds places that know theirs. */
  scene = {
    regions: [],
    focus: null,
    incidents: [],
    selected: null,
    arrays: [],
    coverage: null,
    overlay: null,
    live: true,
    own: null,
    summary: null,
    /** Sounds with no position yet, and the places where a test sound would help most. */
    roughAreas: [],
    spots: [],
  };
  /** Whether the user has moved the map, after which it is no longer fitted to the site for them. */
  moved = false;
  #map;
  #basemap = L.layerGroup();
  #layers = {};
  #names = [];
  /** Where the canvas was painted, and whether that took too long to do for each step of a drag. */
  #painted = { centre: null, isSlow: false };
  #isDragged = false;
  #canvas = document.createElement("canvas");
  #pen = this.#canvas.getContext("2d");
  #pulses = element("div", "pulses");
  #colours = new Map();
  #targets = [];
  #due = false;
  #pulsed = new Map();
  #view = null;
  #fitted = null;
  #thinnings = new WeakMap();

  /** `onTap` is given the incident or the array under a tap. */
  constructor(container, onTap) {
    const options = { zoomAnimation: false, zoomSnap: 0, minZoom: 6, maxZoom: 21, zoomControl: false };
    this.#map = L.map(container, { ...options, preferCanvas: true, attributionControl: false }).setView(
      [0, 0],
      14,
    );
    L.control.scale({ imperial: false, position: "bottomright" }).addTo(this.#map);
    L.control.zoom({ position: "bottomright" }).addTo(this.#map);
    container.append(this.#canvas, this.#pulses);
    this.#map.on("move zoom resize", () => {
      this.#fitted = null;
      this.#pulses.replaceChildren();
      this.repaint();
    });
    this.#map.on("dragstart", () => (this.#isDragged = true));
    this.#map.on("moveend zoom", () => ((this.#isDragged = false), this.repaint()));
    this.#map.on("click", (event) => this.#tap(event.containerPoint, onTap));
    for (const gesture of ["pointerdown", "wheel", "keydown"]) {
      container.addEventListener(gesture, () => (this.moved = true), { passive: true, capture: true });
    }
    new ResizeObserver(() => this.#map.invalidateSize()).observe(container);
  }

  setBasemap(features) {
    const style = ({ properties: own }) => ({
      color: own?.stroke ?? "#4c6a5c",
      weight: own?.["stroke-width"] ?? 1.2,
      fillColor: own?.fill ?? "#1d3328",
      fillOpacity: own?.["fill-opacity"] ?? 0.35,
    });
    const pointToLayer = (_, latLon) => L.circleMarker(latLon, { radius: 3 });
    const layer = L.geoJSON(features, { style, pointToLayer, interactive: false });
    this.#replace("basemap", layer);
    const named = layer.getLayers().filter(({ feature }) => typeof feature.properties?.name === "string");
    this.#names = named.map((each) => ({ name: each.feature.properties.name, latLon: middleOf(each) }));
  }

  setTiles({ tiles }) {
    if (!tiles) return;
    const [layer, credit] = [tileLayer(tiles), L.control({ position: "bottomright" })];
    credit.onAdd = () => element("div", "credit", tiles.attribution);
    this.#replace("tiles", layer.on({ add: () => credit.addTo(this.#map), remove: () => credit.remove() }));
  }

  #replace(name, layer) {
    if (this.#layers[name]) this.#basemap.removeLayer(this.#layers[name]);
    this.#basemap.addLayer((this.#layers[name] = layer));
  }

  /** Outline and name the sections, which are GeoJSON features. */
  setSections(features) {
    const style = ({ properties }) => ({ color: "#93a89d", weight: 1, dashArray: "3 5", fill: false, opacity: properties.own ? 1 : 0.4 });
    const onEachFeature = ({ properties }, layer) =>
      layer.bindTooltip(element("span", "", properties.name), { permanent: true, direction: "center", className: "section" });
    this.#replace("sections", L.geoJSON(features, { style, onEachFeature, interactive: false }));
  }

  setSpace(space) {
    if (space === this.space) return;
    [this.space, this.moved] = [space, false];
    if (space === EARTH) this.#basemap.addTo(this.#map);
    else this.#basemap.remove();
  }

  get centre() {
    return this.#map.getCenter().wrap();
  }

  /** Return the view as plain data, if the user has chosen it. */
  save() {
    return this.moved ? { space: this.space, centre: this.#map.getCenter(), zoom: this.#map.getZoom() } : null;
  }

  /** Go back to a saved view, and return its space. */
  restore({ space, centre, zoom }) {
    this.setSpace(space);
    this.moved = true;
    this.#map.setView(centre, zoom, { animate: false });
    return space;
  }

  fit(bounds) {
    const fitted = `${bounds.toBBoxString()} ${this.#map.getSize()}`;
    if (fitted !== this.#fitted) this.#map.fitBounds(bounds, { animate: false, maxZoom: 17 });
    this.#fitted = fitted;
  }

  /** Centre a place, close enough to see its ellipse. It may also be a `bbox`. */
  goTo(place) {
    this.setSpace(spaceOf(place));
    this.moved = true;
    if (place.bbox) return void this.#map.fitBounds(boundsOf(place).pad(0.1), { animate: false });
    const spanM = Math.max(200, 8 * (place.ellipse?.semi_major_m ?? 0));
    this.#map.fitBounds(L.latLng(latLonOf(place)).toBounds(spanM), { animate: false });
  }

  repaint() {
    if (this.#due) return;
    this.#due = true;
    requestAnimationFrame(() => {
      this.#due = false;
      if (this.#isDragged && this.#painted.isSlow) return this.#slide();
      const beganMs = performance.now();
      this.#paint();
      this.#canvas.style.translate = "";
      this.#painted = { centre: this.#map.getCenter(), isSlow: performance.now() - beganMs > FRAME_MS || this.#targets.length > MOST_DRAGGED };
    });
  }

  /** Move what was last painted along with the map. The edge that this uncovers is painted when the drag ends. */
  #slide() {
    const { x, y } = this.#map.latLngToContainerPoint(this.#painted.centre).subtract(this.#map.getSize().divideBy(2));
    this.#canvas.style.translate = `${x}px ${y}px`;
  }

  #tap(point, onTap) {
    const away = (target) => Math.hypot(target.x - point.x, target.y - point.y);
    const [nearest] = this.#targets
      .filter((target) => away(target) < TAP_PX)
      .sort((a, b) => away(a) - away(b));
    if (nearest) onTap(nearest.thing);
  }

  #paint() {
    const [size, centre] = [this.#map.getSize(), this.#map.getCenter()];
    const [width, height] = [size.x, size.y].map((side) => Math.round(side * devicePixelRatio));
    if (this.#canvas.width !== width || this.#canvas.height !== height)
      Object.assign(this.#canvas, { width, height });
    const worldPx = 256 * 2 ** this.#map.getZoom();
    const pxPerM = worldPx / (360 * METRES_PER_DEGREE * Math.cos((centre.lat * Math.PI) / 180));
    this.#view = { size, centre, worldPx, pxPerM, centreY: mercator(centre.lat) };
    this.#targets = [];
    this.#pen.setTransform(devicePixelRatio, 0, 0, devicePixelRatio, 0, 0);
    this.#pen.clearRect(0, 0, size.x, size.y);
    this.#pen.font = "12px Inter, system-ui, sans-serif";
    this.#paintCoverage();
    this.#paintGrid();
    this.#paintNames();
    this.#paintRegions();
    this.#paintFocus();
    this.#paintHotSpots();
    this.#paintOverlay();
    this.#paintArrays();
    this.#paintRoughAreas();
    this.#paintSpots();
    this.#paintOwnPosition();
    this.#paintIncidents();
    this.#paintPointers();
  }

  #pixel([lat, lon]) {
    const { size, centre, worldPx, centreY } = this.#view;
    const east = ((lon - centre.lng + 540) % 360) - 180;
    return [size.x / 2 + (east / 360) * worldPx, size.y / 2 - (mercator(lat) - centreY) * worldPx];
  }

  #onScreen(x, y, marginPx) {
    const { size } = this.#view;
    return x > -marginPx && y > -marginPx && x < size.x + marginPx && y < size.y + marginPx;
  }

  /** Start a shape in one of the style sheet's colours. */
  #begin(tone, alpha, lineWidth = 1) {
    if (!this.#colours.has(tone))
      this.#colours.set(tone, getComputedStyle(this.#canvas).getPropertyValue(`--${tone}`));
    const pen = this.#pen;
    pen.fillStyle = pen.strokeStyle = this.#colours.get(tone);
    [pen.globalAlpha, pen.lineWidth] = [alpha, lineWidth];
    pen.beginPath();
    return pen;
  }

  #paintGrid() {
    const { size, centre, pxPerM } = this.#view;
    const stepPx = 10 ** Math.ceil(Math.log10(30 / pxPerM)) * pxPerM;
    const [originX, originY] = this.#pixel([Math.round(centre.lat), Math.round(centre.lng)]);
    const pen = this.#begin("text", 0.05);
    for (let x = originX % stepPx; x < size.x; x += stepPx) pen.rect(x, 0, 1, size.y);
    for (let y = originY % stepPx; y < size.y; y += stepPx) pen.rect(0, y, size.x, 1);
    pen.fill();
  }

  #paintNames() {
    const [pen, taken] = [this.#begin("muted", 0.9), new Set()];
    for (const { name, latLon } of this.space === EARTH ? this.#names : []) {
      const [x, y] = this.#pixel(latLon);
      const cell = `${Math.round(x / NAME_CELL_PX[0])} ${Math.round(y / NAME_CELL_PX[1])}`;
      if (this.#onScreen(x, y, 0) && !taken.has(cell)) pen.fillText(name, x + 6, y - 4, NAME_CELL_PX[0]);
      taken.add(cell);
    }
  }

  /** The site's outline, unless the coverage shows it better, and each region that is degraded or unconfirmed. */
  #paintRegions() {
    const regions = this.scene.regions.filter((region) => spaceOf(region) === this.space);
    const pen = this.#begin("good", 0.04);
    for (const region of this.scene.coverage ? [] : regions) pen.roundRect(...this.#box(region), 10);
    pen.fill();
    for (const region of regions.filter(({ state }) => state === "degraded" || state === "unconfirmed")) {
      const [left, top, width, height] = this.#box(region);
      this.#begin(region.state === "degraded" ? "warn" : "silent", 0.13, 1.5).roundRect(left, top, width, height, 10);
      pen.fill();
      pen.globalAlpha = 0.9;
      pen.stroke();
      pen.fillText(`${region.region}: ${labelOf(region)}`, left + 10, top + 20);
    }
  }

  #paintFocus() {
    if (!this.scene.focus) return;
    const pen = this.#begin("text", 0.7, 1.5);
    pen.setLineDash([4, 4]);
    pen.strokeRect(...this.#box(this.scene.focus));
    pen.setLineDash([]);
  }

  #box(region) {
    const bounds = boundsOf(region);
    const [left, top] = this.#pixel([bounds.getNorth(), bounds.getWest()]);
    const [right, bottom] = this.#pixel([bounds.getSouth(), bounds.getEast()]);
    return [left, top, right - left, bottom - top];
  }

  #paintCoverage() {
    const { coverage, arrays } = this.scene;
    if (!coverage) return;
    this.#paintDiscs(this.#thinned(arrays).map(latLonOf), coverage.siteM, "covered");
    const weak = this.#thinned(coverage.weak).map(({ latLon }) => latLon);
    this.#paintDiscs(weak, 0.75 * coverage.cellM, "weak");
  }

  /**
   * Return the arrays or cells to draw. Of very many, each small square of the screen gets only one, and that
   * is one in trouble if there is any. The choice is kept until the list or the view changes.
   */
  #thinned(things) {
    const isHere = (thing) => (thing.space ?? spaceOf(thing)) === this.space;
    if (things.length <= MOST_DRAWN) return things.filter(isHere);
    const view = JSON.stringify([this.space, this.#view]);
    if (this.#thinnings.get(things)?.view !== view) {
      const [squares, marginPx] = [new Map(), TAP_PX + (this.scene.coverage?.siteM ?? 0) * this.#view.pxPerM];
      for (const thing of things.filter(isHere)) {
        const [x, y] = this.#pixel(thing.latLon ?? latLonOf(thing));
        const square = Math.round(x / THINNED_PX) * 2 ** 16 + Math.round(y / THINNED_PX);
        if (this.#onScreen(x, y, marginPx) && (thing.state !== "calibrated" || !squares.has(square)))
          squares.set(square, thing);
      }
      this.#thinnings.set(things, { view, kept: [...squares.values()] });
    }
    return this.#thinnings.get(things).kept;
  }

  /** Each square is brighter the more incidents it had, and shows their number if there is room. */
  #paintHotSpots() {
    const { hot_spots: spots = [], cell_m: cellM } = this.scene.summary ?? {};
    const sidePx = Math.max(4, cellM * this.#view.pxPerM);
    for (const spot of spots.filter((each) => spaceOf(each) === this.space)) {
      const [left, top] = this.#pixel(latLonOf(spot)).map((centre) => centre - sidePx / 2);
      this.#begin("hot", 0.1 + (0.55 * spot.incidents) / spots[0].incidents).fillRect(left, top, sidePx, sidePx);
      if (sidePx > TAP_PX) this.#begin("text", 1).fillText(spot.incidents, left + 4, top + 14);
    }
  }

  #paintDiscs(centres, radiusM, tone) {
    const [pen, radiusPx] = [this.#begin(tone, 1), radiusM * this.#view.pxPerM];
    for (const [x, y] of centres.map((centre) => this.#pixel(centre))) {
      if (!this.#onScreen(x, y, radiusPx)) continue;
      pen.beginPath();
      pen.arc(x, y, radiusPx, 0, 2 * Math.PI);
      pen.fill();
    }
  }

  #paintArrays() {
    const { pxPerM } = this.#view;
    const sidePx = Math.min(7, Math.max(2, 30 * pxPerM));
    for (const array of this.#thinned(this.scene.arrays)) {
      const [x, y] = this.#pixel(latLonOf(array));
      if (spaceOf(array) !== this.space || !this.#onScreen(x, y, TAP_PX)) continue;
      if (array.ellipse) this.#paintEllipse(x, y, array.ellipse, array.state, 0.6);
      const side = array.state === "calibrated" ? sidePx : sidePx + 2;
      this.#begin(array.state, 0.9).fillRect(x - side / 2, y - side / 2, side, side);
      if (pxPerM > 1 / NAMES_M_PER_PX) this.#pen.fillText(array.array, x + 9, y - 7);
      this.#targets.push({ x, y, thing: array });
    }
  }

  #paintIncidents() {
    const { incidents, selected, live } = this.scene;
    const now = nowS();
    const pulsed = new Map();
    for (const incident of incidents.toReversed()) {
      const { place } = incident;
      const [x, y] = this.#pixel(latLonOf(place));
      const reachPx = TAP_PX + place.ellipse.semi_major_m * this.#view.pxPerM;
      if (spaceOf(place) !== this.space || !this.#onScreen(x, y, reachPx)) continue;
      const [tone, ageS] = [toneOf(incident.kind), Math.max(0, now - incident.lastS)];
      const chosen = incident.id === selected;
      const alpha = chosen || !live ? 1 : 0.4 + 0.6 * Math.exp(-ageS / FADE_S);
      const radiusPx = 3 + Math.min(3, Math.log2(incident.count) / 2);
      this.#paintEllipse(x, y, place.ellipse, tone, alpha);
      const pen = this.#begin(tone, alpha, 1.5);
      pen.arc(x, y, radiusPx, 0, 2 * Math.PI);
      if (incident.delayed) pen.stroke();
      else pen.fill();
      if (chosen) this.#paintSights(x, y);
      if (ageS < PULSE_S) pulsed.set(incident.id, incident.lastS);
      if (ageS < PULSE_S && this.#pulsed.get(incident.id) !== incident.lastS) this.#pulse(x, y, tone);
      this.#targets.push({ x, y, thing: incident });
    }
    this.#pulsed = pulsed;
  }

  #paintRoughAreas() {
    if (this.space !== EARTH) return;
    for (const line of this.scene.roughAreas) {
      const pen = this.#begin(toneOf(line.kind), 0.9, 2);
      pen.setLineDash([8, 6]);
      pen.strokeRect(...this.#box({ bbox: line.region_bbox }));
      pen.setLineDash([]);
    }
  }

  #paintSpots() {
    for (const [index, spot] of this.scene.spots.entries()) {
      if (spaceOf(spot) !== this.space) continue;
      const [[x, y], pen] = [this.#pixel(latLonOf(spot)), this.#begin("text", 1, 1.5)];
      pen.rect(x - 9, y - 9, 18, 18);
      pen.stroke();
      pen.fillText(`${index + 1}`, x - 3.5, y + 4.5);
    }
  }

  #paintOwnPosition() {
    const { own } = this.scene;
    if (!own || this.space !== EARTH) return;
    const [x, y] = this.#pixel([own.lat, own.lon]);
    const goal = this.scene.incidents.find(({ id }) => id === this.scene.selected)?.place;
    if (goal?.lat !== undefined) {
      const pen = this.#begin("own", 0.8, 2);
      pen.moveTo(x, y);
      pen.lineTo(...this.#pixel(latLonOf(goal)));
      pen.stroke();
    }
    for (const [tone, alpha, radiusPx] of [
      ["own", 0.15, own.accuracyM * this.#view.pxPerM],
      ["text", 1, 7],
      ["own", 1, 5],
    ]) {
      this.#begin(tone, alpha).arc(x, y, radiusPx, 0, 2 * Math.PI);
      this.#pen.fill();
    }
  }

  /** An arrowhead at the map's edge points to each fresh incident that is out of view. */
  #paintPointers() {
    const { size } = this.#view;
    const fresh = this.scene.incidents.filter(
      ({ place, lastS }) => spaceOf(place) === this.space && nowS() - lastS < FADE_S,
    );
    for (const incident of fresh.slice(0, MAX_POINTERS)) {
      const [x, y] = this.#pixel(latLonOf(incident.place));
      if (this.#onScreen(x, y, 0)) continue;
      const [right, down] = [x - size.x / 2, y - size.y / 2];
      const share = Math.min((size.x / 2 - 4) / Math.abs(right), (size.y / 2 - 4) / Math.abs(down));
      const [tipX, tipY, angle] = [size.x / 2 + share * right, size.y / 2 + share * down, Math.atan2(down, right)];
      const pen = this.#begin(toneOf(incident.kind), 1);
      pen.moveTo(tipX, tipY);
      for (const side of [angle - 0.45, angle + 0.45])
        pen.lineTo(tipX - POINTER_PX * Math.cos(side), tipY - POINTER_PX * Math.sin(side));
      pen.fill();
      this.#targets.push({ x: tipX, y: tipY, thing: { id: incident.id, isOutOfView: true } });
    }
  }

  /** A ring that the style sheet animates, so that the canvas need not be painted again for each step. */
  #pulse(x, y, tone) {
    if (this.#pulses.children.length >= MAX_PULSES) return;
    const ring = element("i", tone);
    Object.assign(ring.style, { left: `${x}px`, top: `${y}px` });
    setTimeout(() => ring.remove(), 1000 * PULSE_S);
    this.#pulses.append(ring);
  }

  /** Not a ring, which would pass for an ellipse. */
  #paintSights(x, y) {
    const pen = this.#begin("text", 1, 1.5);
    for (let angle = 0; angle < 2 * Math.PI; angle += Math.PI / 2) {
      pen.moveTo(x + 10 * Math.cos(angle), y + 10 * Math.sin(angle));
      pen.lineTo(x + 18 * Math.cos(angle), y + 18 * Math.sin(angle));
    }
    pen.stroke();
  }

  #paintEllipse(x, y, ellipse, tone, alpha) {
    const [majorPx, minorPx] = [ellipse.semi_major_m, ellipse.semi_minor_m].map(
      (axis) => axis * this.#view.pxPerM,
    );
    if (majorPx < 4) return;
    const pen = this.#begin(tone, 0.15 * alpha);
    pen.ellipse(x, y, minorPx, majorPx, (ellipse.azimuth_deg * Math.PI) / 180, 0, 2 * Math.PI);
    pen.fill();
    pen.globalAlpha = 0.7 * alpha;
    pen.stroke();
  }

  #paintOverlay() {
    const { overlay } = this.scene;
    if (overlay?.space !== this.space) return;
    const [pen, arm] = [this.#begin("truth", 0.6), Math.min(12, Math.max(2.5, 32 * this.#view.pxPerM))];
    for (const [x, y] of overlay.points.map((point) => this.#pixel(point))) {
      pen.moveTo(x - arm, y);
      pen.lineTo(x + arm, y);
      pen.moveTo(x, y - arm);
      pen.lineTo(x, y + arm);
    }
    pen.stroke();
  }
}

/** A river's name goes on the river, and not at the centre of its box. */
function middleOf(layer) {
  const line = layer.feature.geometry?.type.includes("Line") && layer.getLatLngs?.().flat(2);
  const { lat, lng } = line?.[line.length >> 1] ?? layer.getLatLng?.() ?? (layer.getBounds().isValid() ? layer.getBounds().getCenter() : {});
  return [lat, lng];
}

/** Northing in the Web Mercator projection, as a share of the world's width. */
const mercator = (lat) => Math.atanh(Math.sin((lat * Math.PI) / 180)) / (2 * Math.PI);
