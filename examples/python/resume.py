"""Stream a chat completion with the official Python SDK and survive the loss of a replica."""

import os
import sys
import time
import uuid
from collections.abc import Iterator

import openai

DEFAULT_URLS = "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1"
MAX_ATTEMPT_COUNT = 20


def get_retry_delay(error: openai.APIError) -> float | None:
    """Return the seconds to wait, or None for a client error or a terminal error event."""
    if isinstance(error, openai.APIConnectionError):
        return 0.1
    if isinstance(error, openai.APIStatusError) and error.status_code in (429, 503):
        return float(error.response.headers.get("Retry-After", 1))
    return None


def stream_reply(base_urls: list[str], prompt: str) -> Iterator[str]:
    client = openai.OpenAI(api_key=os.environ.get("LENGTHWISE_API_KEY", "unused"), max_retries=0)
    idempotency_key = str(uuid.uuid4())  # One key for all attempts, so there is only one generation.
    chunk_count = 0  # Chunks are numbered from 1, so this is also the last event ID.
    for attempt in range(MAX_ATTEMPT_COUNT):
        replica = client.with_options(base_url=base_urls[attempt % len(base_urls)])
        try:
            for chunk in replica.chat.completions.create(
                model="sim",
                messages=[{"role": "user", "content": prompt}],
                stream=True,
                extra_headers={"Idempotency-Key": idempotency_key, "Last-Event-ID": str(chunk_count)},
            ):
                chunk_count += 1
                for choice in chunk.choices:
                    yield choice.delta.content or ""
            return
        except openai.APIError as error:
            delay = get_retry_delay(error)
            if delay is None or attempt == MAX_ATTEMPT_COUNT - 1:
                raise
            time.sleep(delay)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit("expected one argument: the prompt")
    for text in stream_reply(os.environ.get("LENGTHWISE_URLS", DEFAULT_URLS).split(","), sys.argv[1]):
        print(text, end="", flush=True)
    print()
