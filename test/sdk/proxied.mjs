// Makes concurrent calls with unmodified SDKs and no retries, and prints their texts. proxy_test.go injects faults.
import { createAnthropic } from "@ai-sdk/anthropic";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { streamText } from "ai";
import OpenAI from "openai";

const url = process.env.PROXY_URL;
const apiKey = process.env.LENGTHWISE_API_KEY;
const client = new OpenAI({ baseURL: `${url}/v1`, apiKey, maxRetries: 0 });
const claude = new Anthropic({ baseURL: url, apiKey, maxRetries: 0 });
const messages = [{ role: "user", content: "Hi" }];
const REPLY = { model: "sim", sim_reply: { nonce: "3", tokens: 1500 } };

// Vercel's providers have no option for extra fields, so the simulated reply is added to the body here.
const addReply = (input, init) =>
  fetch(input, { ...init, body: JSON.stringify({ ...JSON.parse(init.body), ...REPLY }) });
const provider = { baseURL: `${url}/v1`, apiKey, fetch: addReply };
const models = [createOpenAI(provider)("sim"), createOpenAI(provider).chat("sim"), createAnthropic(provider)("sim")];

async function joinTexts(pendingStream, getText) {
  let text = "";
  for await (const event of await pendingStream) {
    text += getText(event) ?? "";
  }
  return text;
}

const texts = await Promise.all([
  client.chat.completions.stream({ messages, ...REPLY }).finalContent(),
  joinTexts(
    client.completions.create({ prompt: "Hi", max_tokens: 2000, stream: true, ...REPLY }),
    (chunk) => chunk.choices[0].text,
  ),
  joinTexts(client.responses.stream({ input: "Hi", ...REPLY }), (event) => event.delta),
  claude.messages.stream({ messages, max_tokens: 2000, ...REPLY }).finalText(),
  client.chat.completions.create({ messages, ...REPLY }).then((result) => result.choices[0].message.content),
  claude.messages.create({ messages, max_tokens: 2000, ...REPLY }).then((result) => result.content[0].text),
  ...models.map((model) => streamText({ model, messages, maxOutputTokens: 2000, maxRetries: 0 }).text),
]);
console.log(JSON.stringify(texts));
