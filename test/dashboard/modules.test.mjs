// Tests the dashboard's modules that have no DOM access.
import assert from "node:assert/strict";
import { test } from "node:test";
import { diagnosePool } from "../../internal/admin/dashboard/static/diagnosis.js";
import { explainTimeline } from "../../internal/admin/dashboard/static/explanation.js";
import { formatDuration } from "../../internal/admin/dashboard/static/format.js";
import { buildLinearScale, buildLogarithmicScale } from "../../internal/admin/dashboard/static/scale.js";
import { computeLayout, findServerIndex } from "../../internal/admin/dashboard/static/slot_layout.js";

function diagnoseCase({ firstToken = 200, slotWait = 1, count = 50, counts, replica, states = ["healthy"], ...pool }) {
  const statistics = {
    completed_count: count, failed_count: 0, refused_count: 0, unavailable_count: 0, prediction_bounds: [256, 1024], predictions: [], ...counts,
    classes: [{ first_token: { count, p99_ms: firstToken }, slot_wait: { count, p99_ms: slotWait } }],
  };
  return diagnosePool({ replica: "gw1", replicas: [{ name: "gw1", state: "ready", ...replica }] }, {
    policy: "gittins", continuation: "prefill", slots: { long: 12, short: 4 }, servers: { state: states, url: states.map((_, index) => `http://gpu${index}`) },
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
  ["no server", { slots: { down: 16 }, states: ["down"] }, /^critical: No server is available\. 1 of 1 server down/],
  ["6 of 7 servers down", { states: ["healthy", ...Array(6).fill("down")] }, /^critical: Most servers are down.*gpu1, gpu2, gpu3 and 3 more/],
  ["2 of 7 servers failed", { count: 0, states: ["ejected", "trial", ...Array(5).fill("healthy")] }, /^warning: The pool is idle, but servers are down/],
  ["1 of 20 servers down", { states: ["down", ...Array(19).fill("healthy")] }, /^good: Short replies are fast\. 1 of 20 servers down/],
  ["draining", { states: ["healthy", "draining"] }, /^good: Short replies are fast\. 1 of 2 servers draining: gpu1\.$/],
  ["most draining", { states: ["healthy", "draining", "draining"] }, /^warning: Short replies are fast, but most servers are draining/],
  ["failed reload", { replica: { last_reload: { error: "unknown key" } } }, /Reload failed: gw1/],
  ["no majority", { replica: { state: "unreachable" } }, /^critical: No majority/],
  ["overruns", { counts: { predictions: [[40, 0, 10]] } }, /20% of replies were predicted short/],
]) {
  test(`diagnosis: ${name}`, () => {
    const { severity, headline, findings } = diagnoseCase(input);
    assert.match(`${severity}: ${headline}. ${findings.map(({ text }) => text).join(" ")}`, expected);
  });
}

const buildPhases = (rows) => rows.map(([kind, start, end, reason]) => ({ kind, start_ms: start, end_ms: end, stop_reason: reason }));

test("a timeline's explanation sums the waits and counts their causes", () => {
  const phases = buildPhases([["accepting", 0, 800], ["queued", 800, 2300], ["attempt", 2300, 9000, "preempted"], ["paused", 9000, 11_000],
    ["attempt", 11_000, 12_000, "server_failed"], ["paused", 12_000, 12_500], ["attempt", 12_500, 30_000, "finished"]]);
  const counts = { attempt_count: 3, preemption_count: 1, failure_count: 1, token_count: 1200 };
  assert.equal(explainTimeline({ phases, ...counts, first_token_ms: 2440, status: "completed", duration_ms: 30_000 }, 2500),
    "The upload, the search for a leader and admission took 800 ms. It waited 1.5 s for a slot, and its first token came 140 ms later. " +
    "Replication and delivery added 60 ms. It was paused 2 times, for 2.5 s, by 1 preemption and 1 server failure. " +
    "It completed after 30 s, with 1,200 tokens.");
});

test("a timeline's explanation counts the pauses of omitted attempts", () => {
  const phases = buildPhases([["omitted", 0, 9000], ["attempt", 9000, 9500, "preempted"], ["paused", 9500, 10_000]]);
  assert.match(explainTimeline({ phases, attempt_count: 40, preemption_count: 37, failure_count: 2, first_token_ms: 5, status: "paused" }),
    /paused 40 times, for over 500 ms, by 37 preemptions, 2 server failures and 1 other interruption\./);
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
