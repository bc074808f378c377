// Tests the dashboard's modules that have no DOM access.
import assert from "node:assert/strict";
import { test } from "node:test";
import { diagnosePool } from "../../internal/admin/dashboard/static/diagnosis.js";
import { explainTimeline } from "../../internal/admin/dashboard/static/explanation.js";
import { formatDuration } from "../../internal/admin/dashboard/static/format.js";
import { buildLinearScale, buildLogarithmicScale } from "../../internal/admin/dashboard/static/scale.js";
import { computeLayout, findServerIndex } from "../../internal/admin/dashboard/static/slot_layout.js";

function diagnoseCase({ firstToken = 200, slotWait = 1, count = 50, counts, replica, ...pool }) {
  const statistics = {
    completed_count: count, failed_count: 0, refused_count: 0, unavailable_count: 0, prediction_bounds: [256, 1024], predictions: [], ...counts,
    classes: [{ first_token: { count, p99_ms: firstToken }, slot_wait: { count, p99_ms: slotWait } }],
  };
  return diagnosePool({ replica: "gw1", replicas: [{ name: "gw1", state: "ready", ...replica }] }, {
    policy: "gittins", continuation: "prefill", slots: { long: 12, short: 4 }, servers: { state: ["healthy"] },
    last_10s: statistics, last_minute: statistics, ...pool,
  });
}

for (const [name, input, expected] of [
  ["fast", {}, /^good: Short replies are fast\. $/],
  ["idle", { count: 0 }, /^neutral: The pool is idle/],
  ["queue without samples", { count: 0, queued_count: 9, policy: "fcfs" }, /^critical: Requests are waiting.*75% of the slots, and policy fcfs never preempts/],
  ["no continuation", { slotWait: 4000, queued_count: 9, continuation: "none" }, /^critical: Short replies wait.*continuation is none/],
  ["short work overload", { slotWait: 300, queued_count: 9, slots: { short: 16 } }, /^warning: Short replies wait.*add servers/],
  ["foreign load", { queued_count: 1, slots: { blocked: 15, long: 1 } }, /1 request queued.*another client/],
  ["slow disk", { firstToken: 2000, replica: { is_disk_slow: true } }, /^warning: Short replies are slow\. Disk slow: gw1/],
  ["fast because most are refused", { counts: { refused_count: 900 } }, /^critical: Most requests are not served\. 900 requests refused/],
  ["no server", { slots: { down: 16 }, servers: { state: ["down"] } }, /^critical: No server is available\. 1 of 1 server down/],
  ["no majority", { replica: { state: "unreachable" } }, /^critical: No majority/],
  ["overruns", { counts: { predictions: [[40, 0, 10]] } }, /20% of replies were predicted short/],
]) {
  test(`diagnosis: ${name}`, () => {
    const { severity, headline, findings } = diagnoseCase(input);
    assert.match(`${severity}: ${headline}. ${findings.map(({ text }) => text).join(" ")}`, expected);
  });
}

test("a timeline's explanation sums the waits and counts their causes", () => {
  const phases = [["queued", 0, 1500], ["attempt", 1500, 9000, "preempted"], ["paused", 9000, 11_000], ["attempt", 11_000, 12_000, "server_failed"],
    ["paused", 12_000, 12_500], ["attempt", 12_500, 30_000, "finished"]]
    .map(([kind, start, end, reason]) => ({ kind, start_ms: start, end_ms: end, stop_reason: reason }));
  assert.equal(explainTimeline({ phases, attempt_count: 3, first_token_ms: 1640, status: "completed", duration_ms: 30_000, token_count: 1200 }, 2440),
    "It waited 1.5 s for a slot, and its first token came 140 ms later. Routing to the shard's leader, replication and delivery added 800 ms. " +
    "It was paused for 2.5 s by 1 preemption and 1 server failure. It completed after 30 s, with 1,200 tokens.");
});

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
