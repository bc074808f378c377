// Draws the slot map. A server is {url, state, counts, slotCount}, where counts is indexed like SLOT_KINDS.
import { formatServerURL } from "./format.js";
import { SLOT_KINDS } from "./pool.js";
import { LABEL_HEIGHT } from "./slot_layout.js";

const DOWN_INDEX = SLOT_KINDS.indexOf("down");
const MARKER_SIZE = 5;

/** palette is {slots, label, selection, background}, where slots is indexed like SLOT_KINDS. */
export function drawServers(canvas, servers, layout, selectedIndex, palette) {
  canvas.style.height = `${layout.height}px`;
  canvas.width = Math.round(canvas.clientWidth * devicePixelRatio);
  canvas.height = Math.round(layout.height * devicePixelRatio);
  const context = canvas.getContext("2d"), drawServer = layout.slotPitch ? drawLabelledServer : drawBar;
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = `12px ${getComputedStyle(canvas).fontFamily}`;
  context.strokeStyle = palette.background;
  const computePosition = (index) => [(index % layout.columnCount) * layout.pitchX, Math.floor(index / layout.columnCount) * layout.pitchY];
  servers.forEach((server, index) => drawServer(context, server, ...computePosition(index), layout, palette));
  if (selectedIndex < 0) return;
  const [x, y] = computePosition(selectedIndex);
  [context.strokeStyle, context.lineWidth] = [palette.selection, 2];
  context.strokeRect(x - 2, y - 2, layout.pitchX - layout.gapX + 4, layout.pitchY - layout.gapY + 4);
}

function drawLabelledServer(context, server, left, top, { pitchX, gapX, slotColumnCount, slotPitch }, palette) {
  const label = formatServerURL(server.url) + (server.state === "healthy" ? "" : ` · ${server.state}`);
  context.fillStyle = palette.label;
  context.fillText(truncateLabel(context, label, pitchX - gapX), left, top + 12);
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

/** Stacks the server's slots from the bottom. A bar may be one pixel wide, so a triangle marks a server without a usable slot. */
function drawBar(context, { counts, slotCount }, x, y, { pitchX, pitchY, gapX, gapY }, palette) {
  const width = pitchX - gapX, fullHeight = pitchY - gapY, bottom = y + fullHeight;
  let stackedCount = 0, stackedHeight = 0;
  counts.forEach((count, kindIndex) => {
    if (count === 0) return;
    stackedCount += count;
    const height = Math.round(fullHeight * stackedCount / slotCount);
    context.fillStyle = palette.slots[kindIndex];
    context.fillRect(x, bottom - height, width, height - stackedHeight);
    stackedHeight = height;
    if (kindIndex === DOWN_INDEX && count === slotCount) drawTriangle(context, x + width / 2, bottom + 1);
  });
}

function drawTriangle(context, apexX, apexY) {
  context.beginPath();
  context.moveTo(apexX, apexY);
  context.lineTo(apexX + MARKER_SIZE, apexY + MARKER_SIZE);
  context.lineTo(apexX - MARKER_SIZE, apexY + MARKER_SIZE);
  context.fill();
}

function drawCross(context, x, y, size) {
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
