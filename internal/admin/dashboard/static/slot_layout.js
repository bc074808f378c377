// Chooses the grid of the slot map. Sizes are CSS pixels. No DOM access.

const MAX_HEIGHT = 340;
const MIN_LABELLED_WIDTH = 150;
const MAX_LABELLED_SLOT_COUNT = 256;
const MAX_BAR_PITCH = 24;
const MIN_BAR_HEIGHT = 10;
const MAX_BAR_HEIGHT = 48;
const BAR_ROW_GAP = 8;
const SERVERS_PER_BAR_ROW = 250;

export const LABEL_HEIGHT = 19;

/**
 * Returns {columnCount, pitchX, pitchY, gapX, gapY, height}. If every server has room for a label and
 * one square per slot, the layout also has slotColumnCount and slotPitch. Otherwise a server is one bar.
 */
export function computeLayout(serverCount, maxSlotCount, width) {
  const addHeight = (grid) => ({ ...grid, height: Math.ceil(serverCount / grid.columnCount) * grid.pitchY });
  const labelled = addHeight(computeLabelledGrid(serverCount, maxSlotCount, width));
  return labelled.height <= MAX_HEIGHT && maxSlotCount <= MAX_LABELLED_SLOT_COUNT ? labelled : addHeight(computeBarGrid(serverCount, width));
}

function computeBarGrid(serverCount, width) {
  const preferredRowCount = Math.min(Math.ceil(serverCount / SERVERS_PER_BAR_ROW), Math.floor(MAX_HEIGHT / (MAX_BAR_HEIGHT + BAR_ROW_GAP)));
  const pitchX = clampInteger(width / Math.ceil(serverCount / preferredRowCount), 1, MAX_BAR_PITCH), columnCount = Math.floor(width / pitchX);
  const barHeight = clampInteger(MAX_HEIGHT / Math.ceil(serverCount / columnCount) - BAR_ROW_GAP, MIN_BAR_HEIGHT, MAX_BAR_HEIGHT);
  return { columnCount, pitchX, pitchY: barHeight + BAR_ROW_GAP, gapX: pitchX < 4 ? 0 : 1, gapY: BAR_ROW_GAP };
}

const clampInteger = (value, minimum, maximum) => Math.max(minimum, Math.min(maximum, Math.floor(value)));

function computeLabelledGrid(serverCount, maxSlotCount, width) {
  const gapX = 14, gapY = 6, maxColumnCount = Math.max(1, Math.floor((width + gapX) / MIN_LABELLED_WIDTH));
  const columnCount = Math.min(maxColumnCount, Math.max(3, serverCount)), pitchX = Math.floor((width + gapX) / columnCount);
  const slotColumnCount = 8 * Math.ceil(Math.sqrt(maxSlotCount * pitchX / 3200));
  const slotPitch = Math.floor((pitchX - gapX) / slotColumnCount);
  return { columnCount, pitchX, pitchY: LABEL_HEIGHT + Math.ceil(maxSlotCount / slotColumnCount) * slotPitch + gapY, gapX, gapY, slotColumnCount, slotPitch };
}

/** Returns the index of the server at x, y. It may be past the last server. */
export function findServerIndex({ columnCount, pitchX, pitchY }, x, y) {
  const column = Math.floor(x / pitchX);
  return column < columnCount ? Math.floor(y / pitchY) * columnCount + column : -1;
}
