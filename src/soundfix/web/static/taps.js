// A tap acts only on what the user had time to see.

/** A double tap is over, and a change has been noticed, after this long. */
export const SETTLE_MS = 700;
const FINGER_PX = 32;

/** Cover each tapped button for a moment. A second tap then acts neither on it nor on what takes its place. */
export function absorbDoubleTaps() {
  const cover = ({ target, detail, clientX: x, clientY: y }) => {
    const box = detail > 0 && target.closest("button")?.getBoundingClientRect();
    if (!box) return;
    const [left, top] = [Math.min(box.left, x - FINGER_PX), Math.min(box.top, y - FINGER_PX)];
    const [right, bottom] = [Math.min(innerWidth, Math.max(box.right, x + FINGER_PX)), Math.max(box.bottom, y + FINGER_PX)];
    const node = Object.assign(document.createElement("div"), { className: "tap-cover" });
    Object.assign(node.style, { left: `${left}px`, top: `${top}px`, width: `${right - left}px`, height: `${bottom - top}px` });
    // A phone moves a tap to the nearest thing that listens for one, so the cover must listen.
    node.onmousedown = (event) => event.preventDefault();
    document.body.append(node);
    setTimeout(() => node.remove(), SETTLE_MS);
  };
  addEventListener("click", cover, { capture: true });
}

const states = new WeakMap();

/** Keep taps off a control for a moment whenever `state`, which is its place or its meaning, has changed. */
export function settle(node, state) {
  if (states.get(node) !== state) node.animate({ pointerEvents: ["none", "none"] }, SETTLE_MS);
  states.set(node, state);
}
