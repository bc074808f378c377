"""Makes concurrent calls with unmodified SDKs and no retries, and prints their texts. proxy_test.go injects faults."""

import concurrent.futures
import json
import os

import anthropic
import langchain_anthropic
import langchain_openai
import openai

URL = os.environ["PROXY_URL"]
SETTINGS = {"api_key": os.environ["LENGTHWISE_API_KEY"], "max_retries": 0}
CLIENT = openai.OpenAI(base_url=f"{URL}/v1", **SETTINGS)
CLAUDE = anthropic.Anthropic(base_url=URL, **SETTINGS)
MESSAGES = [{"role": "user", "content": "Hi"}]
EXTRA_BODY = {"sim_reply": {"nonce": "3", "tokens": 1500}}
REPLY = {"model": "sim", "extra_body": EXTRA_BODY}
LANGCHAIN_OPENAI = langchain_openai.ChatOpenAI(base_url=f"{URL}/v1", **REPLY, **SETTINGS)
LANGCHAIN_CLAUDE = langchain_anthropic.ChatAnthropic(base_url=URL, model="sim", max_tokens=2000, **SETTINGS)


def stream_chat() -> str:
    chunks = CLIENT.chat.completions.create(messages=MESSAGES, stream=True, **REPLY)
    return "".join(chunk.choices[0].delta.content or "" for chunk in chunks)


def stream_completion() -> str:
    chunks = CLIENT.completions.create(prompt="Hi", max_tokens=2000, stream=True, **REPLY)
    return "".join(chunk.choices[0].text for chunk in chunks)


def stream_response() -> str:
    with CLIENT.responses.stream(input="Hi", **REPLY) as events:
        return "".join(event.delta for event in events if event.type == "response.output_text.delta")


def stream_message() -> str:
    with CLAUDE.messages.stream(messages=MESSAGES, max_tokens=2000, **REPLY) as stream:
        return "".join(stream.text_stream)


CALLS = [
    stream_chat,
    stream_completion,
    stream_response,
    stream_message,
    lambda: CLIENT.chat.completions.create(messages=MESSAGES, **REPLY).choices[0].message.content,
    lambda: CLIENT.responses.create(input="Hi", **REPLY).output_text,
    lambda: CLAUDE.messages.create(messages=MESSAGES, max_tokens=2000, **REPLY).content[0].text,
    lambda: "".join(chunk.text for chunk in LANGCHAIN_OPENAI.stream("Hi")),
    lambda: "".join(chunk.text for chunk in LANGCHAIN_CLAUDE.stream("Hi", extra_body=EXTRA_BODY)),
]

with concurrent.futures.ThreadPoolExecutor(len(CALLS)) as executor:
    print(json.dumps(list(executor.map(lambda call: call(), CALLS))))
