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
  const firstRow = Math.floor(points.reduce((least, [, y]) => Math.min(least, y), 0)) - CELLS_PER_RANGE;
  const numRows = Math.ceil(points.reduce((most, [, y]) => Math.max(most, y), 0)) + CELLS_PER_RANGE + 1 - firstRow;
  const columns = new Map();
  const cellsOf = (column) => {
    if (!columns.has(column))
      columns.set(column, { listeners: new Uint8ClampedArray(numRows), isSite: new Uint8Array(numRows) });
    return columns.get(column);
  };
  for (const [column, row] of cellsWithin(points)) cellsOf(column).isSite[row - firstRow] = 1;
  for (const [index, [x, y]] of points.entries()) {
    const listens = isInUse(arrays[index]);
    for (let column = Math.ceil(x - CELLS_PER_RANGE); column <= x + CELLS_PER_RANGE; column++) {
      const { listeners, isSite } = cellsOf(column);
      for (let row = Math.ceil(y - CELLS_PER_RANGE); row <= y + CELLS_PER_RANGE; row++) {
        const cells = Math.sqrt((column - x) * (column - x) + (row - y) * (row - y));
        if (cells <= CELLS_PER_RANGE && listens) listeners[row - firstRow]++;
        if (cells <= CELLS_PER_RANGE / 2) isSite[row - firstRow] = 1;
      }
    }
  }
  const weak = [];
  for (const [column, { listeners, isSite }] of columns)
    for (let index = 0; index < numRows; index++)
      if (isSite[index] && listeners[index] < ENOUGH_ARRAYS)
        weak.push([lat0 + (firstRow + index) * rowDeg, lon0 + column * columnDeg]);
  return weak;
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
