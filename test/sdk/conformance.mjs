// Conformance tests for the official Node SDK. external_test.go supplies the cluster.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import test from "node:test";

import OpenAI from "openai";

const [first, second] = process.env.LENGTHWISE_URLS.split(",").map(
  (baseURL) => new OpenAI({ baseURL, apiKey: process.env.LENGTHWISE_API_KEY, maxRetries: 10 }),
);
const TOKEN_COUNT = 12;
const SHORT = { model: "sim", sim_reply: { nonce: "1", tokens: TOKEN_COUNT } };
const LONG = { model: "sim", sim_reply: { nonce: "2", tokens: 400 }, stream: true };
const messages = [{ role: "user", content: [{ type: "text", text: "Hi" }] }];
const schema = { type: "object", properties: { text: { type: "string" } } };

function assertComplete(text) {
  assert.equal(text.trim().split(/\s+/).length, TOKEN_COUNT, text);
}

async function readStream(pendingStream, received, onItem = () => {}) {
  for await (const item of await pendingStream) {
    received.push(item);
    onItem();
  }
}

test("models and legacy completions", async () => {
  assert.equal((await first.models.retrieve("sim")).id, "sim");
  assertComplete((await first.completions.create({ ...SHORT, prompt: "Hi" })).choices[0].text);
});

test("a key returns the stored result, or 422 with another body", async () => {
  const options = { headers: { "Idempotency-Key": "k" } };
  const result = await first.chat.completions.create({ ...SHORT, messages }, options);
  assert.equal(result._request_id, result.id);
  assert.deepEqual(await second.chat.completions.create({ messages, ...SHORT }, options), result);
  await assert.rejects(second.chat.completions.create({ ...LONG, messages }, options), OpenAI.UnprocessableEntityError);
});

test("the chat stream helper accumulates tool calls of two choices", async () => {
  const tools = [{ type: "function", function: { name: "save", parameters: schema } }];
  const result = await first.chat.completions.stream({ ...SHORT, messages, tools, tool_choice: "required", n: 2 }).finalChatCompletion();
  assert.equal(result.choices.length, 2);
  for (const choice of result.choices) assertComplete(JSON.parse(choice.message.tool_calls[0].function.arguments).text);
});

test("the Responses stream helper accumulates and replays reasoning", async () => {
  const live = await first.responses.stream({ ...SHORT, input: "Hi", reasoning: { effort: "low" } }).finalResponse();
  assert.deepEqual(live.output.map((item) => item.type), ["reasoning", "message"]);
  const replayed = await second.responses.stream({ response_id: live.id, starting_after: 5 }).finalResponse();
  assert.deepEqual(replayed.output, live.output);
});

test("Responses function calls and structured output", async () => {
  const tools = [{ type: "function", name: "save", parameters: schema }];
  const called = await first.responses.stream({ ...SHORT, input: "Hi", tools, tool_choice: "required" }).finalResponse();
  assertComplete(JSON.parse(called.output[0].arguments).text);
  const structured = await first.responses.create({ ...SHORT, input: "Hi", text: { format: { type: "json_schema", name: "note", schema } } });
  assertComplete(JSON.parse(structured.output_text).text);
});

test("both stream formats resume after a gateway crash", async () => {
  const chunks = [];
  const events = [];
  let isKilled = false;
  const killGatewayOnce = () => {
    if (!isKilled && chunks.length >= 10 && events.length >= 10) isKilled = process.kill(Number(process.env.FIRST_GATEWAY_PID), "SIGKILL");
  };
  const headers = { "Idempotency-Key": "crash" };
  await Promise.all([
    assert.rejects(readStream(first.chat.completions.create({ ...LONG, messages }, { headers }), chunks, killGatewayOnce)),
    assert.rejects(readStream(first.responses.create({ ...LONG, input: "Hi", background: true }), events, killGatewayOnce)),
  ]);

  headers["Last-Event-ID"] = String(chunks.length);
  await readStream(second.chat.completions.create({ ...LONG, messages }, { headers }), chunks);
  await readStream(second.responses.retrieve(events[0].response.id, { stream: true, starting_after: events.at(-1).sequence_number }), events);
  assert.deepEqual(events.map((event) => event.sequence_number), [...events.keys()]);
  const texts = [chunks.map((chunk) => chunk.choices[0].delta.content).join(""), events.map((event) => event.delta).join("")];
  await writeFile(process.env.RESUMED_TEXTS_PATH, JSON.stringify(texts));
});
