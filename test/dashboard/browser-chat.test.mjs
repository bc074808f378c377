import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import test from "node:test";
import { openPage } from "./browser.mjs";

test("examples/browser shows a whole reply after a reload, and stops reconnecting", async (context) => {
  const server = spawn("node", ["../../examples/browser/server.mjs"], { env: { ...process.env, PORT: "0" }, stdio: ["ignore", "pipe", "inherit"] });
  context.after(() => server.kill());
  const { browser, page, errors } = await openPage(String(await once(server.stdout, "data")).trim());
  context.after(() => browser.close());

  await page.getByLabel("Message").fill("Write 300 words about <b>tides</b>.");
  await page.keyboard.press("Enter");
  await page.waitForFunction(() => document.querySelector("p + p")?.textContent);
  await page.reload();
  const text = await page.locator("p.ended").textContent();

  const [{ id }] = await page.evaluate(() => JSON.parse(sessionStorage.turns));
  const status = await (await fetch(`${process.env.LENGTHWISE_URL}/requests/${id}`)).json();
  assert.equal(status.status, "completed");
  assert.equal(text, status.output_text);
  assert.deepEqual(errors, []);
});
