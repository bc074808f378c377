"""Stream a chat completion with the official Python SDK and survive the loss of a replica."""

import os
import sys

import openai

from resuming_transport import ResumingTransport

DEFAULT_URLS = "http://127.0.0.1:8081/v1,http://127.0.0.1:8082/v1,http://127.0.0.1:8083/v1"

if len(sys.argv) != 2:
    sys.exit("expected one argument: the prompt")
urls = os.environ.get("LENGTHWISE_URLS", DEFAULT_URLS).split(",")
client = openai.OpenAI(
    base_url=urls[0],
    api_key=os.environ.get("LENGTHWISE_API_KEY", "unused"),
    http_client=openai.DefaultHttpxClient(transport=ResumingTransport(urls)),
)
for chunk in client.chat.completions.create(model="sim", messages=[{"role": "user", "content": sys.argv[1]}], stream=True):
    print(chunk.choices[0].delta.content or "", end="", flush=True)
print()
