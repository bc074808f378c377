// Draws the slot map. A server is {url, state, counts, slotCount}, where counts is indexed like SLOT_KINDS.
import { formatServerURL } from "./format.js";
import { SLOT_KINDS } from "./pool.js";
import { LABEL_HEIGHT } from "./slot_layout.js";

const DOWN_INDEX = SLOT_KINDS.indexOf("down");
const MIN_CROSS_SIZE = 6;

/** palette is {slots, label, background}, where slots is indexed like SLOT_KINDS. */
export function drawServers(canvas, servers, layout, palette) {
  canvas.style.height = `${layout.height}px`;
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(layout.height * devicePixelRatio);
  const context = canvas.getContext("2d"), drawServer = layout.slotPitch ? drawLabelledServer : drawTile;
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `12px ${getComputedStyle(canvas).fontFamily}`;
  context.strokeStyle = palette.background;
  servers.forEach((server, index) => {
    const x = (index % layout.columnCount) * layout.pitchX, y = Math.floor(index / layout.columnCount) * layout.pitchY;
    drawServer(context, server, x, y, layout, palette);
  });
}

function drawLabelledServer(context, server, left, top, { pitchX, gap, slotColumnCount, slotPitch }, palette) {
  const label = formatServerURL(server.url) + (server.state === "healthy" ? "" : ` · ${server.state}`);
  context.fillStyle = palette.label;
  context.fillText(truncateLabel(context, label, pitchX - gap), left, top + 12);
  const size = slotPitch - Math.ceil(slotPitch / 10);
  server.counts.flatMap((count, kindIndex) => Array(count).fill(kindIndex)).forEach((kindIndex, index) => {
    const x = left + (index % slotColumnCount) * slotPitch, y = top + LABEL_HEIGHT + Math.floor(index / slotColumnCount) * slotPitch;
    context.fillStyle = palette.slots[kindIndex];
    context.beginPath();
    context.roundRect(x, y, size, size, size / 5);
    context.fill();
    if (kindIndex === DOWN_INDEX) drawCross(context, x, y, size);
  });
}

/** Stacks the server's slots from the bottom of one square. */
function drawTile(context, { counts, slotCount }, x, y, { pitchX, gap }, palette) {
  const size = pitchX - gap;
  let stackedCount = 0, stackedHeight = 0;
  counts.forEach((count, kindIndex) => {
    stackedCount += count;
    const height = Math.round(size * stackedCount / Math.max(1, slotCount));
    if (height === stackedHeight) return;
    context.fillStyle = palette.slots[kindIndex];
    context.fillRect(x, y + size - height, size, height - stackedHeight);
    stackedHeight = height;
  });
  if (counts[DOWN_INDEX] === slotCount) drawCross(context, x, y, size);
}

function drawCross(context, x, y, size) {
  if (size < MIN_CROSS_SIZE) return;
  const start = size * 0.28, end = size - start;
  context.lineWidth = Math.max(1, size / 10);
  context.beginPath();
  context.moveTo(x + start, y + start);
  context.lineTo(x + end, y + end);
  context.moveTo(x + end, y + start);
  context.lineTo(x + start, y + end);
  context.stroke();
}

/** Removes the middle of label, because host names differ at the start and ports at the end. */
function truncateLabel(context, label, maxWidth) {
  let text = label;
  for (let length = Math.floor(label.length / 2); length > 1 && context.measureText(text).width > maxWidth; length--) {
    text = `${label.slice(0, length - 1)}…${label.slice(-length)}`;
  }
  return text;
}
