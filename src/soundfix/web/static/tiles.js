// The base map's tiles. They are fetched with the token and painted on canvases, since an <img> can send no header.
// Vector tiles are drawn in one plain style, by the layer names of OpenMapTiles, Protomaps and Shortbread.

import { call, isPassing } from "./api.js";
import { keepFileForOffline, keptFileForOffline } from "./session.js";

const TILE_PX = 256;
const TIMEOUT_MS = 8000;
const RETRY_MS = 5000;
const [POINT, LINE, POLYGON] = [1, 2, 3];
// From the bottom up. A layer gets the first style that matches its name, and its lines the first such with a stroke.
const STYLES = [
  { name: /^(earth|hillshade|pois?|housenumbers?|address(es)?)(_|$)|_labels?$|_name$/ },
  { name: /land|park|natural|sites/, fill: "#16281f" },
  { name: /contour/, stroke: "#2f4038", width: 0.6 },
  { name: /water|river|stream|ocean/, fill: "#1b3f5c", stroke: "#3f86bd", width: 1.4 },
  { name: /building/, fill: "#4a554f" },
  { name: /boundar/, stroke: "#8f7fa8", width: 1, dash: [6, 4] },
  { name: /road|transport|street|track|path/, stroke: "#a8946a", width: 1.3 },
  { name: /place/, text: "#93a89d" },
  { name: /./, stroke: "#4c6a5c", width: 1 },
];

/** Return a Leaflet layer for the `TileSet` that the service describes. */
export function tileLayer({ media_type: type, min_zoom: minZoom, max_zoom: maxZoom }) {
  const isPicture = type.startsWith("image/");
  const layer = L.gridLayer({ minZoom: minZoom - 0.5, maxZoom: 24, className: isPicture ? "pictures" : "" });
  const [loaded, missing] = [new Map(), new Set()];

  async function paint(canvas, { x, y, z }, zoom = Math.min(z, maxZoom)) {
    // A tile that the file lacks, as it does all beyond its last zoom, is a part of a coarser one.
    const parts = 2 ** (z - zoom);
    const path = `tiles/${zoom}-${Math.floor(x / parts)}-${Math.floor(y / parts)}`;
    if (zoom < minZoom) return;
    if (missing.has(path)) return paint(canvas, { x, y, z }, zoom - 1);
    if (!loaded.has(path)) {
      const load = fetchTile(path).then(async (file) =>
        !file.size ? null : isPicture ? createImageBitmap(file) : layersOf(new Uint8Array(await file.arrayBuffer())),
      );
      loaded.set(path, load.finally(() => loaded.delete(path)));
    }
    const [content, pen] = [await loaded.get(path), canvas.getContext("2d")];
    if (!content) return missing.add(path) && paint(canvas, { x, y, z }, zoom - 1);
    pen.scale(canvas.width / TILE_PX, canvas.width / TILE_PX);
    pen.translate(-(x % parts) * TILE_PX, -(y % parts) * TILE_PX);
    if (isPicture) pen.drawImage(content, 0, 0, parts * TILE_PX, parts * TILE_PX);
    else draw(pen, content, parts * TILE_PX);
  }

  layer.createTile = (place, done) => {
    const canvas = document.createElement("canvas");
    canvas.width = canvas.height = Math.round(TILE_PX * Math.min(devicePixelRatio, 2));
    // A tile that failed with no network is tried again for as long as it is on the map.
    const tryAgain = (error) => isPassing(error) && setTimeout(() => canvas.isConnected && attempt(), RETRY_MS);
    const attempt = () => paint(canvas, place).then(() => done(null, canvas), tryAgain);
    attempt();
    return canvas;
  };
  return layer;
}

async function fetchTile(path) {
  const connection = new AbortController();
  const timeout = setTimeout(() => connection.abort(), TIMEOUT_MS);
  try {
    const file = await (await call(path, {}, { priority: "low" }, connection)).blob();
    keepFileForOffline(path, new Response(file));
    return file;
  } catch (error) {
    return (await keptFileForOffline(path))?.blob() ?? Promise.reject(error);
  } finally {
    clearTimeout(timeout);
  }
}

function draw(pen, layers, sizePx) {
  for (const style of STYLES.slice(1)) {
    for (const layer of layers.filter(({ name }) => [styleOf(name), lineStyleOf(name)].includes(style))) {
      const isForLines = style !== styleOf(layer.name);
      const scale = sizePx / layer.extent;
      Object.assign(pen, { fillStyle: style.fill ?? style.text, strokeStyle: style.stroke, lineWidth: style.width });
      Object.assign(pen, { lineJoin: "round", font: "11px sans-serif", textAlign: "center" });
      pen.setLineDash(style.dash ?? []);
      for (const { type, name, geometry } of layer.features) {
        if (isForLines && type !== LINE) continue;
        const { path, x, y } = pathOf(geometry, scale);
        if (type === POINT) style.text && name && pen.fillText(name, x, y);
        else if (type === POLYGON && style.fill) pen.fill(path);
        else if (style.stroke) pen.stroke(path);
      }
    }
  }
}

const styleOf = (name) => (/^place/.test(name) ? STYLES.find((each) => each.text) : STYLES.find((each) => each.name.test(name)));

const lineStyleOf = (name) => styleOf(name) !== STYLES[0] && STYLES.find((each) => each.stroke && each.name.test(name));

/** Follow a feature's commands, which move to a point (1), draw to one (2) or close a ring (7). */
function pathOf(geometry, scale) {
  const [path, steps] = [new Path2D(), [...varints(geometry)]];
  let [x, y, at] = [0, 0, 0];
  const step = () => ((steps[at] >>> 1) ^ -(steps[at++] & 1)) * scale;
  while (at < steps.length) {
    const [command, count] = [steps[at] & 7, steps[at++] >>> 3];
    if (command === 7) path.closePath();
    else for (let n = 0; n < count && at < steps.length; n++) path[command === 1 ? "moveTo" : "lineTo"]((x += step()), (y += step()));
  }
  return { path, x, y };
}

/** Read a Mapbox vector tile. The numbers are those of the fields in its Protocol Buffers schema. */
function layersOf(bytes) {
  const text = (field) => field && new TextDecoder().decode(field);
  return (fieldsOf(bytes)[3] ?? []).map(fieldsOf).map((layer) => {
    const nameKey = (layer[3] ?? []).map(text).indexOf("name");
    const features = (layer[2] ?? []).map(fieldsOf).map((feature) => {
      const [type, tags] = [feature[3]?.[0], [...varints(feature[2]?.[0] ?? [])]];
      const at = type === POINT ? tags.findIndex((key, place) => place % 2 === 0 && key === nameKey) : -1;
      return { type, name: at >= 0 && text(fieldsOf(layer[4][tags[at + 1]])[1]?.[0]), geometry: feature[4]?.[0] ?? [] };
    });
    return { name: text(layer[1][0]).toLowerCase(), extent: layer[5]?.[0] ?? 4096, features };
  });
}

function readVarint(bytes, cursor) {
  let [value, unit, byte] = [0, 1, 128];
  for (; byte >= 128; unit *= 128) value += ((byte = bytes[cursor.at++]) & 127) * unit;
  return value;
}

function* varints(bytes) {
  for (const cursor = { at: 0 }; cursor.at < bytes.length; ) yield readVarint(bytes, cursor);
}

/** Return each field's values by its number: whole numbers, or else bytes. */
function fieldsOf(bytes) {
  const fields = {};
  for (const cursor = { at: 0 }; cursor.at < bytes.length; ) {
    const key = readVarint(bytes, cursor);
    const value = { 1: 8, 5: 4 }[key & 7] ?? readVarint(bytes, cursor);
    (fields[key >>> 3] ??= []).push(key & 7 ? bytes.subarray(cursor.at, (cursor.at += value)) : value);
  }
  return fields;
}
