// Drives the dashboard of a loaded three-replica cluster. The tests run in order and share one page.
import assert from "node:assert/strict";
import { after, afterEach, test } from "node:test";
import { measureSlotShare, openPage, readFixture } from "./browser.mjs";

const { dashboardURL, apiURL, pids, secret, idleModel } = readFixture();
const { browser, page, errors, waitForText, saveScreenshot } = await openPage(`${dashboardURL}/#pool=sim`);
after(() => browser.close());
afterEach(() => assert.deepEqual(errors.splice(0), []));

async function submitInput(selector, value) {
  await page.fill(selector, value);
  await page.press(selector, "Enter");
}

test("asks for the secret until it is correct", async () => {
  await submitInput("#secret", "incorrect ✓");
  await waitForText("#secret-error", "rejected");
  assert.equal(await page.isVisible("main"), false);
  await saveScreenshot("secret");
  await submitInput("#secret", ` ${secret} `);
  await waitForText("#connection", "Live from gw1");
  assert.equal(page.url(), `${dashboardURL}/#pool=sim`);
});

test("shows the load of the whole cluster", async () => {
  await waitForText("#verdict", "Short replies");
  await waitForText(".page-header", "Policy gittins: short replies first");
  await waitForText("#figures", "3 of 3");
  await waitForText("#pool-description", "8 servers · 128 slots");
  await waitForText("#predictions", "within one bucket");
  await waitForText("#timeline", "It completed after");
  await waitForText("#timeline .breakdown", /Prefill.*Generating/);
  await waitForText("#slot-legend", /Short[1-9]/);
  assert.ok(await measureSlotShare(page, "free") < 1);
});

test("keeps the secret and the time series across a reload", async () => {
  const countPoints = async () => (await page.getAttribute("#usage-chart .plot .series.short", "d")).split(/[ML]/).length - 1;
  const previousCount = await countPoints();
  await page.reload();
  await waitForText("#connection", "Live from gw1");
  assert.ok(await countPoints() > previousCount);
  await page.hover("#latency-chart .plot");
  await waitForText("#tooltip", /^\d\d:\d\d:\d\dShort/);
});

test("selects a slow request by click, and names the cause of a failed lookup", async () => {
  await page.locator("#slowest a").last().click();
  await waitForText("#timeline code", page.url().match(/request=(req_\w+)/)[1]);
  await submitInput("#request-id", idleModel);
  await waitForText("#timeline", "invalid request ID");
  assert.equal(await page.textContent("#timeline code"), idleModel);
});

test("looks up the shortened ID that the list shows", async () => {
  const [id, shortID] = await page.locator("#slowest a").last().evaluate((link) => [link.title, link.textContent]);
  await submitInput("#request-id", shortID);
  await waitForText("#timeline a", id);
});

test("shows a server's details for a tap, a key and a search", async () => {
  const urls = (await (await fetch(`${dashboardURL}/admin/v1/status`, { headers: { Authorization: `Bearer ${secret}` } })).json())
    .pools.find(({ model }) => model === "sim").servers.url;
  await page.click("#slot-map", { position: { x: 5, y: 5 } });
  await page.mouse.move(0, 0);
  await waitForText("#server-details", `${urls[0]} `);
  await page.keyboard.press("ArrowRight");
  await waitForText("#server-details", `${urls[1]} `);
  await page.fill("#server-search", ` ${urls[5].slice(-7)}`);
  await waitForText("#server-details", `${urls[5]} `);
  await saveScreenshot("selected");
  await page.fill("#server-search", "absent");
  await waitForText("#server-details", "No server matches");
  await page.fill("#server-search", "");
});

test("shows the request of a shared link in the viewport, with its pool", async () => {
  const id = await page.locator("#slowest a").last().getAttribute("title");
  await page.goto("about:blank");
  await page.goto(`${dashboardURL}/#request=${id}`);
  await waitForText("#timeline", "Before acceptance");
  await page.waitForFunction(() => document.getElementById("timeline").getBoundingClientRect().bottom <= innerHeight);
  assert.equal(await page.inputValue("#request-id"), id);
  assert.equal(await page.getAttribute("#timeline a", "href"), `#request=${id}&pool=sim`);
  assert.equal(page.url(), `${dashboardURL}/#request=${id}&pool=sim`);
});

test("shows an idle pool, with its name as text", async () => {
  await page.getByRole("link", { name: idleModel }).click();
  await waitForText("#verdict", "The pool is idle");
  await waitForText("#latency-chart", "No reply has ended");
  await waitForText("#slowest", "No request ended with a complete reply");
  assert.equal(await page.locator("#markup").count(), 0);
  await saveScreenshot("idle");
  await page.locator("#pools a", { hasText: /^sim$/ }).click();
});

test("shows the progress of a batch while it is open", async () => {
  const callAPI = async (path, body) => (await fetch(`${apiURL}/v1/${path}`, { method: "POST", body })).json();
  const body = { model: "sim", prompt: "Hi", sim_reply: { nonce: "1", tokens: 4000 } }, form = new FormData();
  form.set("purpose", "batch");
  form.set("file", new Blob([`${JSON.stringify({ custom_id: "long", body })}\n{"custom_id":"invalid","body":{}}`]));
  const file = await callAPI("files", form);
  const batch = await callAPI("batches", JSON.stringify({ input_file_id: file.id, endpoint: "/v1/completions", completion_window: "1h" }));
  await waitForText("#batches tr", new RegExp(`^${batch.id}anonymoussimin progress012`));
  await waitForText("#batch-note", /^open: 1, pending lines: 1,/);
  await saveScreenshot("batch");
  await callAPI(`batches/${batch.id}/cancel`);
  await page.locator("#batch-panel").waitFor({ state: "hidden" });
});

test("follows the system theme unless one is selected", async () => {
  const isDark = () => page.evaluate(() => Number(getComputedStyle(document.body).backgroundColor.match(/\d+/)) < 128);
  assert.equal(await isDark(), false);
  await page.emulateMedia({ colorScheme: "dark" });
  assert.equal(await isDark(), true);
  await page.selectOption("#theme", "light");
  assert.equal(await isDark(), false);
});

test("fits a 360 px screen", async () => {
  const viewport = page.viewportSize();
  await page.setViewportSize({ width: 360, height: 800 });
  await page.waitForFunction(() => document.getElementById("slot-map").width < 360);
  await saveScreenshot("narrow");
  const pageWidth = await page.evaluate(() => document.documentElement.scrollWidth);
  await page.setViewportSize(viewport);
  assert.equal(pageWidth, 360);
});

test("follows a running request through the crash of its server", async () => {
  const body = JSON.stringify({ model: "sim", stream: true, messages: [{ role: "user", content: "Write a 30000-token report." }] });
  const response = await fetch(`${apiURL}/v1/chat/completions`, { method: "POST", headers: { "Content-Type": "application/json" }, body });
  await submitInput("#request-id", ` ${response.headers.get("X-Request-Id")} `);
  await waitForText("#timeline", /It is running after .* with [1-9]/);
  const [address] = (await page.locator(".phase", { hasText: "running" }).textContent()).match(/127\S+/);
  process.kill(pids[`http://${address}`], "SIGKILL");
  await waitForText("#timeline", /paused \d+ times?, .*server failure.* It is running/);
  await waitForText("#verdict", `1 of 8 servers down or ejected: ${address}`);
  assert.doesNotMatch(await page.getAttribute("#verdict", "class"), /good/);
  await waitForText("#unhealthy-servers", address);
  assert.ok(await measureSlotShare(page, "down") > 0);
  await response.body.cancel();
});

test("marks the figures stale while its replica is paused, and recovers", async () => {
  process.kill(pids.gw1, "SIGSTOP");
  try {
    await waitForText("#connection-error", /Stale.*no response within 3 s.*gw2/);
    await saveScreenshot("stale");
  } finally {
    process.kill(pids.gw1, "SIGCONT");
  }
  await page.locator("#connection-error").waitFor({ state: "hidden" });
});

test("describes a paused replica without the transport's error", async () => {
  process.kill(pids.gw2, "SIGSTOP");
  try {
    await waitForText("#replicas tr", /^gw2unreachable it is silent: paused, cut off or powered down/);
  } finally {
    process.kill(pids.gw2, "SIGCONT");
  }
  await waitForText("#figures", "3 of 3");
});

test("reports a proxy error before the first status", async () => {
  await page.route("**/status", (route) => route.fulfill({ status: 502, body: "Bad Gateway" }));
  await page.reload();
  await waitForText("#connection-error", /Cannot load the cluster status.*502/);
  await page.unrouteAll();
});

test("reports a crashed replica, then the loss of the majority", async () => {
  process.kill(pids.gw3, "SIGKILL");
  await waitForText("#verdict", "Replica down: gw3.");
  await waitForText("#replicas tr", /^gw3down/);
  await saveScreenshot("degraded");
  process.kill(pids.gw2, "SIGKILL");
  await waitForText("#verdict", "No majority of replicas");
});
