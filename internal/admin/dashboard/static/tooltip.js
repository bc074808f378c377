// The page's single tooltip.
import { getElement, renderChildren } from "./dom.js";

const POINTER_OFFSET = 14;

let hover = null;

/** buildContent(x, y) takes CSS pixels within element, and returns nodes or null. */
export function attachTooltip(element, buildContent) {
  const setHover = (value) => {
    hover = value;
    renderTooltip();
  };
  for (const type of ["pointermove", "pointerdown"]) {
    element.addEventListener(type, ({ clientX, clientY }) => setHover({ element, buildContent, clientX, clientY }));
  }
  element.addEventListener("pointerleave", () => setHover(null));
}

export function renderTooltip() {
  const tooltip = getElement("tooltip"), bounds = hover?.element.getBoundingClientRect();
  const content = hover?.buildContent(hover.clientX - bounds.left, hover.clientY - bounds.top);
  tooltip.hidden = !content;
  if (!content) return;
  renderChildren(tooltip, content);
  tooltip.style.left = `${computePosition(hover.clientX, tooltip.offsetWidth, innerWidth)}px`;
  tooltip.style.top = `${computePosition(hover.clientY, tooltip.offsetHeight, innerHeight)}px`;
}

function computePosition(pointer, size, viewportSize) {
  return pointer + size + 2 * POINTER_OFFSET < viewportSize ? pointer + POINTER_OFFSET : Math.max(0, pointer - POINTER_OFFSET - size);
}
