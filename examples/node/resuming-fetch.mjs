// A fetch with which the OpenAI, Anthropic and Vercel AI SDKs survive the loss of a Lengthwise replica:
//
//   const client = new OpenAI({ baseURL, fetch: createResumingFetch() });
//
// A broken stream continues after its last complete event. Pass the replicas' URLs if no load balancer is in front of them.

const RETRY_DELAY_MILLISECONDS = 250;
const RESUME_TIMEOUT_MILLISECONDS = 30_000;
const RETRY_COUNT_HEADER = "x-stainless-retry-count";

const waitBeforeRetry = () => new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MILLISECONDS));

export function createResumingFetch(replicaURLs = [], baseFetch = fetch) {
  let replicaIndex = 0;

  /** Sends to the current replica. A failure, or a call of reportFailure, selects the next one. */
  async function sendToReplica(url, init) {
    const index = replicaIndex;
    const reportFailure = () => {
      if (replicaIndex === index) replicaIndex = (index + 1) % Math.max(replicaURLs.length, 1);
    };
    try {
      const response = await baseFetch(new URL(url.pathname + url.search, replicaURLs[index] ?? url), init);
      if (response.status === 503) reportFailure();
      return { response, reportFailure };
    } catch (error) {
      reportFailure();
      throw error;
    }
  }

  /** Tries each replica once. The retry count attaches the request to an earlier copy. */
  async function sendRequest(url, init) {
    const firstCount = Number(init.headers.get(RETRY_COUNT_HEADER));
    for (let attempt = 0; ; attempt++) {
      init.headers.set(RETRY_COUNT_HEADER, String(firstCount + attempt));
      try {
        return await sendToReplica(url, init);
      } catch (error) {
        if (init.signal.aborted || attempt + 1 >= replicaURLs.length) throw error;
      }
      await waitBeforeRetry();
    }
  }

  /** Returns the rest of a stream, or throws cause. */
  async function reconnect(url, init, cause) {
    for (const deadline = Date.now() + RESUME_TIMEOUT_MILLISECONDS; !init.signal.aborted && Date.now() < deadline; await waitBeforeRetry()) {
      const connection = await sendToReplica(url, init).catch(() => null);
      if (connection?.response.ok) return connection;
      await connection?.response.body?.cancel();
      if (connection?.response.status < 500) break;
    }
    throw cause;
  }

  /** Yields only complete events. */
  async function* readEvents(connection, url, init) {
    for (;;) {
      const reader = connection.response.body.pipeThrough(new TextDecoderStream()).getReader();
      try {
        for (let pending = "", read; !(read = await reader.read()).done; ) {
          const events = (pending + read.value).split("\n\n");
          pending = events.pop();
          if (events.length === 0) continue;
          const eventID = events.at(-1).match(/^id: (\d+)$/m)?.[1];
          if (eventID) init.headers.set("last-event-id", eventID);
          yield new TextEncoder().encode(events.join("\n\n") + "\n\n");
        }
        return;
      } catch (error) {
        if (!init.signal.aborted) connection.reportFailure();
        connection = await reconnect(url, init, error);
      }
    }
  }

  return async (input, options = {}) => {
    const url = new URL(input);
    const closer = new AbortController();
    const signal = options.signal ? AbortSignal.any([options.signal, closer.signal]) : closer.signal;
    const init = { ...options, headers: new Headers(options.headers), signal };
    const connection = await sendRequest(url, init);
    const { headers, status } = connection.response;
    if (!headers.has("x-request-id") || !headers.get("content-type")?.startsWith("text/event-stream")) return connection.response;

    if (init.method?.toUpperCase() === "POST") url.pathname = url.pathname.replace(/(.*\/v1\/).*/, `$1requests/${headers.get("x-request-id")}/stream`);
    init.headers.delete("content-length");
    const events = readEvents(connection, url, { ...init, method: "GET", body: undefined });
    const body = new ReadableStream({
      async pull(controller) {
        const { done, value } = await events.next();
        if (done) controller.close();
        else controller.enqueue(value);
      },
      cancel: () => closer.abort(),
    });
    return new Response(body, { headers, status });
  };
}
