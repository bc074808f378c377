// Streams a chat completion with the official Node SDK and survives the loss of a replica.
import OpenAI from "openai";

import { createResumingFetch } from "./resuming-fetch.mjs";

const DEFAULT_URLS = "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1";

if (process.argv.length !== 3) {
  console.error("expected one argument: the prompt");
  process.exit(1);
}
const urls = (process.env.LENGTHWISE_URLS ?? DEFAULT_URLS).split(",");
const client = new OpenAI({ baseURL: urls[0], apiKey: process.env.LENGTHWISE_API_KEY ?? "unused", fetch: createResumingFetch(urls) });
const stream = await client.chat.completions.create({ model: "sim", messages: [{ role: "user", content: process.argv[2] }], stream: true });
for await (const chunk of stream) process.stdout.write(chunk.choices[0].delta.content ?? "");
console.log();
