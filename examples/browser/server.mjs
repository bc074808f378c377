// Serves index.html, and keeps the API key out of it. Usage: node examples/browser/server.mjs
import { readFile } from 'node:fs/promises';
import { createServer } from 'node:http';
import { json } from 'node:stream/consumers';
import { pipeline } from 'node:stream/promises';

const { LENGTHWISE_URL = 'http://127.0.0.1:8081/v1', LENGTHWISE_API_KEY = '', MODEL = 'sim', PORT = 3000 } = process.env;

async function forwardCall(response, path, { headers, ...options }) {
  const disconnect = new AbortController();
  response.on('close', () => disconnect.abort());
  const reply = await fetch(LENGTHWISE_URL + path, {
    ...options, signal: disconnect.signal, headers: { authorization: `Bearer ${LENGTHWISE_API_KEY}`, ...headers },
  });
  response.writeHead(reply.status, { 'content-type': reply.headers.get('content-type') ?? 'text/plain' });
  await pipeline(reply.body ?? [], response);
}

// A real application authenticates its user here, and checks that each response ID belongs to that user.
async function handleCall(request, response) {
  const [, id, operation] = request.url.match(/^\/replies\/([\w-]+)\/(events|cancel)$/) ?? [];
  if (request.method === 'POST' && request.url === '/replies') {
    const { input, previousId } = await json(request);
    const body = JSON.stringify({ model: MODEL, input, previous_response_id: previousId, background: true });
    await forwardCall(response, '/responses', { method: 'POST', body });
  } else if (request.method === 'POST' && operation === 'cancel') {
    await forwardCall(response, `/responses/${id}/cancel`, { method: 'POST' });
  } else if (operation === 'events') {
    const headers = { 'last-event-id': request.headers['last-event-id'] ?? '' };
    await forwardCall(response, `/responses/${id}?stream=true`, { headers });
  } else {
    response.writeHead(200, { 'content-type': 'text/html' }).end(await readFile(new URL('index.html', import.meta.url)));
  }
}

// A broken connection makes an EventSource reconnect, and an error status would end it.
const server = createServer((request, response) => handleCall(request, response).catch(error => {
  if (!response.destroyed) console.error(`${request.method} ${request.url}: ${error.cause ?? error}`);
  response.destroy();
}));
server.listen(PORT, '127.0.0.1', () => console.log(`http://127.0.0.1:${server.address().port}`));
