// Streams a chat completion with the official Node SDK and survives the loss of a replica.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

import OpenAI from "openai";

const DEFAULT_URLS = "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1";
const MAX_ATTEMPT_COUNT = 20;

/** Returns the milliseconds to wait, or null for a client error or a terminal error event. */
function getRetryDelay(error) {
  // fetch reports a connection that breaks inside the body as a TypeError.
  if (error instanceof OpenAI.APIConnectionError || error instanceof TypeError) return 100;
  if (error.status === 429 || error.status === 503) return 1000 * Number(error.headers.get("retry-after") ?? 1);
  return null;
}

async function* streamReply(baseURLs, prompt) {
  const client = new OpenAI({ apiKey: process.env.LENGTHWISE_API_KEY ?? "unused", maxRetries: 0 });
  const idempotencyKey = randomUUID(); // One key for all attempts, so there is only one generation.
  let chunkCount = 0; // Chunks are numbered from 1, so this is also the last event ID.
  for (let attempt = 0; ; attempt++) {
    const replica = client.withOptions({ baseURL: baseURLs[attempt % baseURLs.length] });
    try {
      const stream = await replica.chat.completions.create(
        { model: "sim", messages: [{ role: "user", content: prompt }], stream: true },
        { headers: { "Idempotency-Key": idempotencyKey, "Last-Event-ID": String(chunkCount) } },
      );
      for await (const chunk of stream) {
        chunkCount++;
        yield chunk.choices[0]?.delta.content ?? "";
      }
      return;
    } catch (error) {
      const delay = getRetryDelay(error);
      if (delay === null || attempt === MAX_ATTEMPT_COUNT - 1) throw error;
      await sleep(delay);
    }
  }
}

if (process.argv.length !== 3) {
  console.error("expected one argument: the prompt");
  process.exit(1);
}
for await (const text of streamReply((process.env.LENGTHWISE_URLS ?? DEFAULT_URLS).split(","), process.argv[2])) {
  process.stdout.write(text);
}
console.log();
