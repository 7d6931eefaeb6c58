// Where a sound would reach too few working arrays. No DOM and no network.

import { latLonOf, METRES_PER_DEGREE, spaceOf } from "./map.js";

// Three arrays can place a sound, and a fourth is what exposes an echo among them.
export const ENOUGH_ARRAYS = 4;
const CELLS_PER_RANGE = 6;
// Arrays that span more cells than this, 100 km each way, are separate sites, with no ground between them.
const MAX_OUTLINE_CELLS = 1e6;

/** An unconfirmed array locates like a calibrated one, unless it has fallen quiet. */
export const isInUse = ({ state, reason }) => state === "calibrated" || (state === "unconfirmed" && reason !== "quiet");

/** Return how far the site reaches round each array, and its cells that have too few calibrated arrays within hearing. */
export function coverageOf(arrays, rangeM) {
  const cellM = rangeM / CELLS_PER_RANGE;
  const spaces = [...Map.groupBy(arrays, spaceOf)];
  return {
    cellM,
    siteM: rangeM / 2,
    weak: spaces.flatMap(([space, members]) =>
      weakCells(members, cellM).map((latLon) => ({ space, latLon })),
    ),
  };
}

/** The site is all ground within the arrays' outline, and half a range round each array. */
function weakCells(arrays, cellM) {
  const [lat0, lon0] = latLonOf(arrays[0]);
  const rowDeg = cellM / METRES_PER_DEGREE;
  const columnDeg = rowDeg / Math.cos((lat0 * Math.PI) / 180);
  const points = arrays
    .map(latLonOf)
    .map(([lat, lon]) => [(((lon - lon0 + 540) % 360) - 180) / columnDeg, (lat - lat0) / rowDeg]);
  const key = (column, row) => column * 1e7 + row;
  const [listeners, site] = [new Map(), new Map()];
  for (const [column, row] of cellsWithin(points)) site.set(key(column, row), [column, row]);
  for (const [index, [x, y]] of points.entries()) {
    for (let column = Math.ceil(x - CELLS_PER_RANGE); column <= x + CELLS_PER_RANGE; column++) {
      for (let row = Math.ceil(y - CELLS_PER_RANGE); row <= y + CELLS_PER_RANGE; row++) {
        const [cells, cell] = [Math.hypot(column - x, row - y), key(column, row)];
        if (cells <= CELLS_PER_RANGE && isInUse(arrays[index]))
          listeners.set(cell, (listeners.get(cell) ?? 0) + 1);
        if (cells <= CELLS_PER_RANGE / 2) site.set(cell, [column, row]);
      }
    }
  }
  const weak = [...site].filter(([cell]) => (listeners.get(cell) ?? 0) < ENOUGH_ARRAYS);
  return weak.map(([, [column, row]]) => [lat0 + row * rowDeg, lon0 + column * columnDeg]);
}

/** Yield the whole-numbered points within the convex hull of these. */
function* cellsWithin(points) {
  const sorted = points.toSorted((a, b) => a[0] - b[0] || a[1] - b[1]);
  const [low, high] = [side(sorted, 1), side(sorted, -1)];
  const [west, east, rows] = [sorted[0][0], sorted.at(-1)[0], [...low, ...high].map(([, y]) => y)];
  if ((east - west) * (Math.max(...rows) - Math.min(...rows)) > MAX_OUTLINE_CELLS) return;
  for (let column = Math.floor(west) + 1; column < east; column++) {
    const top = heightAt(high, column);
    for (let row = Math.ceil(heightAt(low, column)); row <= top; row++) yield [column, row];
  }
}

/** The hull's lower side, or with `sign` -1 its upper, by Andrew's monotone chain. */
function side(sorted, sign) {
  const chain = [];
  const turn = (a, b, c) => sign * ((b[0] - a[0]) * (c[1] - a[1]) - (b[1] - a[1]) * (c[0] - a[0]));
  for (const point of sorted) {
    while (chain.length > 1 && turn(chain.at(-2), chain.at(-1), point) <= 0) chain.pop();
    chain.push(point);
  }
  return chain;
}

function heightAt(chain, x) {
  const after = chain.findIndex((point) => point[0] >= x);
  const [[x0, y0], [x1, y1]] = [chain[after - 1], chain[after]];
  return y0 + ((y1 - y0) * (x - x0)) / (x1 - x0);
}
