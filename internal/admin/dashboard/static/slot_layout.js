// Chooses the grid of the slot map. Sizes are CSS pixels. No DOM access.

const MAX_HEIGHT = 340;
const MIN_LABELLED_WIDTH = 150;
const MAX_LABELLED_SLOT_COUNT = 256;
const MIN_TILE_PITCH = 4;
const MAX_TILE_PITCH = 36;

export const LABEL_HEIGHT = 19;

/**
 * Returns {columnCount, pitchX, pitchY, gap, height}. If every server has room for a label
 * and one square per slot, the layout also has slotColumnCount and slotPitch.
 */
export function computeLayout(serverCount, maxSlotCount, width) {
  const addHeight = (grid) => ({ ...grid, height: Math.max(0, Math.ceil(serverCount / grid.columnCount) * grid.pitchY - grid.gap) });
  const labelled = addHeight(computeLabelledGrid(serverCount, maxSlotCount, width));
  if (labelled.height <= MAX_HEIGHT && maxSlotCount <= MAX_LABELLED_SLOT_COUNT) return labelled;
  const pitch = Math.max(MIN_TILE_PITCH, Math.min(MAX_TILE_PITCH, Math.floor(Math.sqrt(width * MAX_HEIGHT / serverCount))));
  const gap = Math.ceil(pitch / 12);
  return addHeight({ columnCount: Math.max(1, Math.floor((width + gap) / pitch)), pitchX: pitch, pitchY: pitch, gap });
}

function computeLabelledGrid(serverCount, maxSlotCount, width) {
  const gap = 14, maxColumnCount = Math.max(1, Math.floor((width + gap) / MIN_LABELLED_WIDTH));
  const columnCount = Math.min(maxColumnCount, Math.max(3, serverCount)), pitchX = Math.floor((width + gap) / columnCount);
  const slotColumnCount = 8 * Math.ceil(Math.sqrt(maxSlotCount * pitchX / 3200));
  const slotPitch = Math.floor((pitchX - gap) / slotColumnCount);
  return { columnCount, pitchX, pitchY: LABEL_HEIGHT + Math.ceil(maxSlotCount / slotColumnCount) * slotPitch + gap, gap, slotColumnCount, slotPitch };
}

/** Returns the index of the tile at x, y. It may be past the last server. */
export function findTileIndex({ columnCount, pitchX, pitchY }, x, y) {
  const column = Math.floor(x / pitchX);
  return column < columnCount ? Math.floor(y / pitchY) * columnCount + column : -1;
}
