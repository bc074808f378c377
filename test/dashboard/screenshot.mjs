// Regenerates docs/images/dashboard.png from a run of the demo, after its burst and its replica crash.
// Usage: node test/dashboard/screenshot.mjs PATH_OF_LENGTHWISE_BINARY
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { openPage } from "./browser.mjs";

const OUTPUT_PATH = fileURLToPath(new URL("../../docs/images/dashboard.png", import.meta.url));
const CAPTURE_DELAY_MILLISECONDS = 15_000;

const demo = spawn(process.argv[2], ["dev", "--demo", "--servers", "8", "--time-scale", "4", "--random-ports"], { stdio: ["ignore", "pipe", "inherit"] });
let dashboard;
try {
  process.exitCode = 1;
  for await (const line of createInterface({ input: demo.stdout })) {
    console.log(line);
    const url = line.match(/Lengthwise dashboard +(\S+)/)?.[1];
    if (url) dashboard = await openPage(url, { colorScheme: "dark" });
    if (line.includes("SIGKILL")) {
      await sleep(CAPTURE_DELAY_MILLISECONDS);
      await dashboard.page.screenshot({ path: OUTPUT_PATH, fullPage: true });
      process.exitCode = 0;
      break;
    }
  }
} finally {
  demo.kill();
  await dashboard?.browser.close();
}
