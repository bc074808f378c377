// Continues a conversation of Vercel's AI SDK after retention.results, through each entry of applications_test.go's cluster.
import assert from 'node:assert/strict';
import { setTimeout } from 'node:timers/promises';
import { createOpenAI } from '@ai-sdk/openai';
import { embedMany, generateText } from 'ai';

const urls = process.env.ENTRY_URLS.split(','), apiKey = process.env.LENGTHWISE_API_KEY, maxRetries = 5;
const sentBodies = [], headers = { authorization: `Bearer ${apiKey}` };
const providers = urls.map(url => createOpenAI({
  baseURL: `${url}/v1`, apiKey, fetch: (resource, options) => (sentBodies.push(options.body), fetch(resource, options)),
}));
const messages = [{ role: 'user', content: 'Hi' }];

async function addTurn(provider) {
  const { response } = await generateText({ model: provider('sim'), messages, maxOutputTokens: 16, maxRetries });
  messages.push(...response.messages, { role: 'user', content: 'Go on.' });
}

await addTurn(providers[0]);
const body = JSON.stringify({ model: 'hosted', messages: [messages[0]] });
let id;
while (!(id = (await fetch(`${urls[0]}/v1/chat/completions`, { method: 'POST', headers, body })).headers.get('x-request-id'))) await setTimeout(200);
while ((await fetch(`${urls[0]}/v1/requests/${id}`, { headers })).status !== 410) await setTimeout(200);

for (const provider of providers) {
  await addTurn(provider);
  assert.match(sentBodies.at(-1), /"item_reference"/);
  const { embeddings } = await embedMany({ model: provider.embedding('embed'), values: ['a', 'abc'], maxRetries });
  assert.deepEqual(embeddings.map(vector => vector[0]), [1, 3]);
}
