// Waits until a dashboard shows the texts that scenario_test.go expects.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, readFixture } from "./browser.mjs";

const { url, screenshot, click, patterns } = readFixture();

test(screenshot, async () => {
  const { browser, page, errors, waitForText, saveScreenshot } = await openPage(url);
  try {
    if (click) await page.getByText(click).click();
    await Promise.all(Object.entries(patterns).flatMap(([selector, sources]) =>
      sources.map((source) => waitForText(selector, new RegExp(source)))));
    assert.deepEqual(errors, []);
  } catch (error) {
    assert.fail(`${error.message}\nThe page shows:\n${await page.innerText("main")}`);
  } finally {
    await saveScreenshot(screenshot);
    await browser.close();
  }
});
