// Tests the dashboard's modules that have no DOM access.
import assert from "node:assert/strict";
import { test } from "node:test";
import { formatDuration } from "../../internal/admin/dashboard/static/format.js";
import { buildLinearScale, buildLogarithmicScale } from "../../internal/admin/dashboard/static/scale.js";
import { computeLayout, findServerIndex } from "../../internal/admin/dashboard/static/slot_layout.js";

test("durations take the largest unit that fits", () => {
  assert.deepEqual([0, 0.26, 164.4, 1250, 100_000, 150_000, 864e5].map(formatDuration), ["0 ms", "0.3 ms", "164 ms", "1.3 s", "100 s", "2.5 min", "1 d"]);
});

test("a scale contains its values", () => {
  for (const value of [0, 0.1, 3, 7, 999, 1001, 128_000]) {
    for (const { normalize, ticks } of [buildLinearScale([value]), buildLogarithmicScale([value])]) {
      assert.ok(normalize(value) >= 0 && normalize(value) <= 1 && ticks.length <= 7, `value=${value}, ticks=${ticks}`);
    }
  }
});

test("every server is inside the slot map", () => {
  for (const width of [290, 1366]) {
    for (const serverCount of [1, 8, 9, 50, 800, 8000]) {
      for (const slotCount of [1, 16, 256, 4096]) {
        const layout = computeLayout(serverCount, slotCount, width), { columnCount, pitchX, height } = layout;
        const description = JSON.stringify({ width, serverCount, slotCount, layout });
        assert.ok(columnCount * pitchX - layout.gapX <= width && height <= 520 && pitchX >= 1 && !(layout.slotPitch < 4), description);
        assert.equal(findServerIndex(layout, ((serverCount - 1) % columnCount) * pitchX, height - 1), serverCount - 1, description);
      }
    }
  }
});
