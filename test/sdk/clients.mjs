// Tests for Anthropic's Node SDK, Vercel's AI SDK and the resuming fetch. external_test.go supplies the cluster.
import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import test from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { createAnthropic } from "@ai-sdk/anthropic";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { generateText, stepCountIs, streamText, tool } from "ai";
import OpenAI from "openai";
import { z } from "zod";

import { createResumingFetch } from "./resuming-fetch.mjs";

const urls = process.env.LENGTHWISE_URLS.split(",");
const apiKey = process.env.LENGTHWISE_API_KEY;
const TOKEN_COUNT = 12;
const SHORT = { nonce: "1", tokens: TOKEN_COUNT };
const LONG = { nonce: "2", tokens: 400 };
const messages = [{ role: "user", content: "Hi" }];

function assertComplete(text) {
  assert.equal(text.trim().split(/\s+/).length, TOKEN_COUNT, text);
}

/** Resolves once crash_control_test.go has completed the step. */
async function runCrashStep(name) {
  const response = await fetch(`${process.env.CRASH_CONTROL_URL}/${name}`, { method: "POST" });
  assert.ok(response.ok, `step ${name}: status ${response.status}`);
}

/** Returns provider options that add the simulated reply to each body, and append the body to sentBodies. */
function buildProviderOptions(reply, sentBodies = [], baseFetch = fetch) {
  const addReply = (url, init) => {
    sentBodies.push(init.body);
    return baseFetch(url, { ...init, body: JSON.stringify({ ...JSON.parse(init.body), sim_reply: reply }) });
  };
  return { baseURL: urls[1], apiKey, fetch: addReply };
}

test("Vercel's second turn refers to the first", async () => {
  const sentBodies = [];
  const model = createOpenAI(buildProviderOptions(SHORT, sentBodies))("sim");
  const first = await generateText({ model, system: "Be brief", messages });
  const second = streamText({ model, system: "Be brief", messages: [...messages, ...first.response.messages, ...messages] });
  assertComplete(await second.text);
  assert.match(sentBodies[1], /item_reference/);
  assert.ok((await second.usage).inputTokens >= first.usage.inputTokens + TOKEN_COUNT);
});

test("Vercel's tool loop works with every protocol", async () => {
  const options = buildProviderOptions(SHORT);
  for (const model of [createOpenAI(options)("sim"), createOpenAI(options).chat("sim"), createAnthropic(options)("sim")]) {
    const savedTexts = [];
    const save = tool({ inputSchema: z.object({ text: z.string() }), execute: ({ text }) => savedTexts.push(text) });
    const prepareStep = ({ stepNumber }) => ({ toolChoice: stepNumber === 0 ? "required" : "auto" });
    const result = streamText({ model, messages, tools: { save }, prepareStep, stopWhen: stepCountIs(2), maxOutputTokens: 1000 });
    assertComplete(await result.text);
    assert.equal(savedTexts.length, 1, model.provider);
    assertComplete(savedTexts[0]);
  }
});

test("the resuming fetch survives a gateway crash in every SDK", async () => {
  let responseCount = 0;
  let hasRetried = false;
  const recordFetch = async (url, init) => {
    hasRetried ||= init.headers.get("x-stainless-retry-count") === "1";
    const response = await fetch(url, init);
    responseCount++;
    return response;
  };
  await runCrashStep("throttle");
  const client = new OpenAI({ baseURL: urls[0], apiKey, fetch: createResumingFetch(urls, recordFetch) });
  const claude = new Anthropic({ baseURL: new URL(urls[0]).origin, apiKey, fetch: createResumingFetch(urls, recordFetch) });
  const model = createOpenAI(buildProviderOptions(LONG, [], createResumingFetch(urls, recordFetch)))("sim");
  const pendingResult = client.chat.completions.create({ model: "sim", messages, sim_reply: LONG });
  const pendingTexts = Promise.all([
    pendingResult.then((result) => result.choices[0].message.content),
    client.chat.completions.stream({ model: "sim", messages, sim_reply: LONG }).finalContent(),
    claude.messages.stream({ model: "sim", max_tokens: 1000, messages, sim_reply: LONG }).finalText(),
    streamText({ model, messages }).text,
  ]);
  while (responseCount < 3) await sleep(20); // Only a stream that has its ID can resume.
  await runCrashStep("await-requests");
  const killTime = Date.now();
  process.kill(Number(process.env.FIRST_GATEWAY_PID), "SIGKILL");
  while (!hasRetried) await sleep(20);
  await runCrashStep("restore");
  await writeFile(process.env.RESUMED_TEXTS_PATH, JSON.stringify(await pendingTexts));
  assert.ok(parseInt((await pendingResult).id.slice("req_".length, "req_".length + 12), 16) < killTime, "the retry started a second request");
});
