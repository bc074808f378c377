// Drives the dashboard of a cluster with 8,000 servers, 200 of them down.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { measureSlotShare, openPage, readFixture } from "./browser.mjs";

const { browser, page, errors, waitForText, saveScreenshot } = await openPage(readFixture().dashboardURL, { colorScheme: "dark" });
after(() => browser.close());

/** Returns the sorted durations of the next count renders, in milliseconds. */
function measureRenders(count) {
  return page.evaluate((renderCount) => new Promise((resolve) => {
    const durations = [];
    new PerformanceObserver((entries) => {
      durations.push(...entries.getEntriesByName("render").map((entry) => Math.round(entry.duration)));
      if (durations.length >= renderCount) resolve(durations.toSorted((left, right) => left - right));
    }).observe({ type: "measure" });
  }), count);
}

test("draws every server within one screen and with a bounded DOM", async () => {
  await waitForText("#pool-description", "8,000 servers · 128,000 slots");
  await waitForText("#verdict", "200 of 8,000 servers down");
  await waitForText("#slot-legend", "Down3,200");
  const downShare = await measureSlotShare(page, "down");
  assert.ok(downShare > 0.024 && downShare <= 0.03, `down share=${downShare}, expected 2.5% plus the markers`);
  assert.ok((await page.locator("#slot-map").boundingBox()).height <= 400);
  assert.ok(await page.locator("*").count() < 1000);
  await saveScreenshot("8000-servers");
});

test("identifies the server under the pointer in both orders", async () => {
  await page.hover("#slot-map", { position: { x: 100, y: 2 } });
  await waitForText("#tooltip", "/rack00/server100");
  await page.getByText("By load").click();
  await page.hover("#slot-map", { position: { x: 100, y: 2 } });
  await waitForText("#tooltip", "/rack17/server100 down");
});

test("lists every down server for the keyboard, across updates", async () => {
  await page.press("#unhealthy-servers [data-state=down] summary", "Enter");
  await measureRenders(2);
  const list = page.getByRole("group", { name: "Servers in state down" });
  assert.equal((await list.innerText()).match(/\/rack17\/server\d+/g).length, 200);
  await page.keyboard.press("Tab");
  assert.ok(await list.evaluate((element) => element === document.activeElement));
  await saveScreenshot("8000-servers-listed");
  await page.click("#unhealthy-servers [data-state=down] summary");
});

// One machine cannot fill 128,000 slots, so this test rewrites the slot counts of the real status.
test("draws a full pool", async (context) => {
  await page.route("**/status", async (route) => {
    const status = await (await route.fetch()).json(), [pool] = status.pools, table = pool.servers;
    table.state.forEach((state, index) => {
      if (state !== "healthy") return;
      const hash = Math.imul(index * index, 2654435761) >>> 16;
      [table.long[index], table.free[index], table.blocked[index]] = [6 + hash % 7, hash % 3, 0];
      table.short[index] = 16 - table.long[index] - table.free[index];
    });
    for (const kind of ["short", "long", "free"]) pool.slots[kind] = table[kind].reduce((sum, count) => sum + count);
    await route.fulfill({ json: status });
  });
  await waitForText("#slot-legend", /Long\d\d,\d{3}/);
  const longShare = await measureSlotShare(page, "long");
  assert.ok(Math.abs(longShare - 0.975 * 9 / 16) < 0.02, `long share=${longShare}, expected about 9 of 16 slots`);
  await saveScreenshot("8000-servers-by-load");
  await page.getByText("By address").click();
  await saveScreenshot("8000-servers-full");
  context.diagnostic(`render durations in ms: ${await measureRenders(7)}`);
  const session = await page.context().newCDPSession(page);
  await session.send("Emulation.setEmulatedVisionDeficiency", { type: "deuteranopia" });
  await saveScreenshot("8000-servers-deuteranopia");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual(errors, []);
});
