// Tests of the Batch API with the official Node SDK. external_test.go supplies the cluster.
import assert from "node:assert/strict";
import test from "node:test";
import { setTimeout } from "node:timers/promises";

import OpenAI, { toFile } from "openai";

const [first, second] = process.env.LENGTHWISE_URLS.split(",").map(
  (baseURL) => new OpenAI({ baseURL, apiKey: process.env.LENGTHWISE_API_KEY }),
);
const url = "/v1/chat/completions";
const body = { model: "sim", messages: [{ role: "user", content: "Hi" }], max_tokens: 4 };

test("a batch has an output file and an error file", async () => {
  const lines = [{ custom_id: "valid", method: "POST", url, body }, { custom_id: "invalid", method: "POST", url, body: { model: "sim" } }];
  const file = await first.files.create({
    file: await toFile(Buffer.from(lines.map((line) => JSON.stringify(line)).join("\n")), "input.jsonl"),
    purpose: "batch",
    expires_after: { anchor: "created_at", seconds: 7200 },
  });
  assert.equal(file.expires_at - file.created_at, 7200);
  let batch = await second.batches.create({
    input_file_id: file.id, endpoint: url, completion_window: "24h", output_expires_after: { anchor: "created_at", seconds: 3600 },
  });
  while (["validating", "in_progress"].includes(batch.status)) batch = await setTimeout(200).then(() => first.batches.retrieve(batch.id));
  assert.deepEqual(batch.request_counts, { total: 2, completed: 1, failed: 1 });
  const readRecord = async (id) => JSON.parse(await (await second.files.content(id)).text());
  assert.equal((await readRecord(batch.output_file_id)).response.body.usage.completion_tokens, 4);
  assert.equal((await readRecord(batch.error_file_id)).response.status_code, 400);
  const lifetimes = [];
  for await (const listed of first.files.list({ limit: 1, order: "asc" })) lifetimes.push(listed.expires_at - listed.created_at);
  assert.deepEqual(lifetimes, [7200, 3600, 3600]);
});

test("an oversized file is refused", async () => {
  const file = await toFile(Buffer.alloc(210 << 20, "x"), "input.jsonl");
  await assert.rejects(first.files.create({ file, purpose: "batch" }, { maxRetries: 0 }), { status: 413, code: "file_too_large" });
});
