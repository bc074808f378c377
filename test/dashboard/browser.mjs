// Starts Chromium through the playwright-core that .ci/steps/65-dashboard installs.
import { execFileSync } from "node:child_process";
import { createRequire } from "node:module";

const { chromium } = createRequire(new URL("../../.cache/dashboard/", import.meta.url))("playwright-core");

export const readFixture = () => JSON.parse(process.env.DASHBOARD_FIXTURE);

/** errors collects exceptions, policy violations and requests to other origins. */
export async function openPage(url, options = {}) {
  const executablePath = process.env.CHROMIUM_PATH ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic", "--disable-lcd-text"] });
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 }, ...options }), errors = [];
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => errors.push(error.stack));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource")) errors.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).origin !== new URL(url).origin) errors.push(`request to ${request.url()}`);
  });
  await page.goto(url);
  return {
    browser, page, errors,
    waitForText: (selector, text) => page.locator(selector, { hasText: text }).first().waitFor(),
    async saveScreenshot(name) {
      if (process.env.SCREENSHOT_DIRECTORY) await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png`, fullPage: true });
    },
  };
}

/** Returns the share of the slot map's slot-coloured pixels that have the legend's colour for kind. */
export function measureSlotShare(page, kind) {
  return page.locator("#slot-map").evaluate((canvas, selectedKind) => {
    const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
    const countPixels = (swatch) => {
      const [red, green, blue] = getComputedStyle(swatch).backgroundColor.match(/\d+/g).map(Number);
      let count = 0;
      for (let index = 0; index < data.length; index += 4) count += data[index] === red && data[index + 1] === green && data[index + 2] === blue;
      return count;
    };
    const totalCount = [...document.querySelectorAll("#slot-legend .swatch")].reduce((sum, swatch) => sum + countPixels(swatch), 0);
    return countPixels(document.querySelector(`#slot-legend .${selectedKind}`)) / totalCount;
  }, kind);
}
