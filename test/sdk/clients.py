"""Tests for Anthropic's Python SDK, keyless retries and the resuming transports. external_test.go supplies the cluster."""

import asyncio
import json
import os
import pathlib
import signal
import time
import unittest

import anthropic
import openai
import pydantic
from crash_control import run_crash_step
from resuming_transport import AsyncResumingTransport, ResumingTransport

URLS = os.environ["LENGTHWISE_URLS"].split(",")
API_KEY = os.environ["LENGTHWISE_API_KEY"]
CLAUDE = anthropic.Anthropic(base_url=URLS[1].removesuffix("/v1"), api_key=API_KEY, max_retries=10, _strict_response_validation=True)
TOKEN_COUNT = 12
MESSAGES = [{"role": "user", "content": "Hi"}]
SHORT = {"model": "sim", "max_tokens": 1000, "extra_body": {"sim_reply": {"nonce": "1", "tokens": TOKEN_COUNT}}}
LONG = {"model": "sim", "extra_body": {"sim_reply": {"nonce": "2", "tokens": 400}}}


def get_creation_time(request_id: str) -> float:
    return int(request_id.removeprefix("req_")[:12], 16) / 1000


class ClientTest(unittest.IsolatedAsyncioTestCase):
    """Only test_transports_survive_gateway_crash uses the first gateway, so the tests can run in any order."""

    def assert_complete(self, text: str) -> None:
        self.assertEqual(TOKEN_COUNT, len(text.split()), text)

    def test_message_and_stream_agree(self) -> None:
        message = CLAUDE.messages.create(system="Be brief", messages=MESSAGES, **SHORT)
        self.assert_complete(message.content[0].text)
        self.assertEqual(("end_turn", TOKEN_COUNT, message.id), (message.stop_reason, message.usage.output_tokens, message._request_id))
        with CLAUDE.messages.stream(system="Be brief", messages=MESSAGES, **SHORT) as stream:
            self.assert_complete(stream.get_final_text())
            self.assertEqual(TOKEN_COUNT, stream.get_final_message().usage.output_tokens)

    def test_thinking_events_match_sdk_schema(self) -> None:
        adapter = pydantic.TypeAdapter(anthropic.types.RawMessageStreamEvent)
        stream = CLAUDE.messages.create(messages=MESSAGES, thinking={"type": "adaptive"}, output_config={"effort": "low"}, stream=True, **SHORT)
        events = [adapter.validate_python(event.to_dict()) for event in stream]
        self.assertEqual(["thinking", "text"], [event.content_block.type for event in events if event.type == "content_block_start"])

    def test_tool_use_round_trip(self) -> None:
        tools = [{"name": "save", "input_schema": {"type": "object"}}]
        with CLAUDE.messages.stream(messages=MESSAGES, tools=tools, tool_choice={"type": "any"}, **SHORT) as stream:
            message = stream.get_final_message()
        self.assertEqual("tool_use", message.stop_reason)
        self.assert_complete(message.content[0].input["text"])
        result = {"role": "user", "content": [{"type": "tool_result", "tool_use_id": message.content[0].id, "content": "saved"}]}
        self.assert_complete(CLAUDE.messages.create(messages=[*MESSAGES, message.to_param(), result], tools=tools, **SHORT).content[0].text)

    def test_errors_have_sdk_types(self) -> None:
        with self.assertRaises(anthropic.AuthenticationError):
            CLAUDE.with_options(api_key="invalid").messages.create(messages=MESSAGES, **SHORT)
        with self.assertRaises(anthropic.BadRequestError):
            CLAUDE.messages.create(messages=[{"role": "user", "content": "word " * 20000}], stream=True, **SHORT)
        with self.assertRaisesRegex(anthropic.NotFoundError, "does not support"):
            CLAUDE.messages.batches.list()

    def test_tokens_are_counted_and_models_listed(self) -> None:
        self.assertGreater(CLAUDE.messages.count_tokens(model="sim", messages=MESSAGES).input_tokens, 0)
        self.assertEqual(["sim"], [model.display_name for model in CLAUDE.models.list()])

    def test_retry_after_timeout_attaches(self) -> None:
        """The reply takes 3 s, so no try could finish a generation of its own."""
        client = openai.OpenAI(base_url=URLS[2], api_key=API_KEY, timeout=1, max_retries=6)
        response = client.chat.completions.with_raw_response.create(
            model="sim", messages=[{"role": "user", "content": "Timeout"}], extra_body={"sim_reply": {"nonce": "3", "tokens": 400}}
        )
        self.assertGreater(response.retries_taken, 0)
        self.assertEqual(400, response.parse().usage.completion_tokens)

    async def test_transports_survive_gateway_crash(self) -> None:
        first_retries = []

        def record_retry(request) -> None:
            if request.headers["X-Stainless-Retry-Count"] == "1":
                first_retries.append(request)

        async def record_async_retry(request) -> None:
            record_retry(request)

        async def restore_speed_after_retries() -> None:
            while len(first_retries) < 2 and not (pending_result.done() or pending_blocking_result.done()):
                await asyncio.sleep(0.02)
            await asyncio.to_thread(run_crash_step, "restore")

        def create_async_client(module, client_class, base_url):
            http_client = module.DefaultAsyncHttpxClient(transport=AsyncResumingTransport(URLS), event_hooks={"request": [record_async_retry]})
            return client_class(base_url=base_url, api_key=API_KEY, http_client=http_client)

        client = create_async_client(openai, openai.AsyncOpenAI, URLS[0])
        claude = create_async_client(anthropic, anthropic.AsyncAnthropic, URLS[0].removesuffix("/v1"))
        http_client = openai.DefaultHttpxClient(transport=ResumingTransport(URLS), event_hooks={"request": [record_retry]})
        blocking = openai.OpenAI(base_url=URLS[0], api_key=API_KEY, http_client=http_client)
        await asyncio.to_thread(run_crash_step, "throttle")
        pending_result = asyncio.create_task(client.chat.completions.create(messages=MESSAGES, **LONG))
        pending_blocking_result = asyncio.create_task(asyncio.to_thread(blocking.chat.completions.create, messages=MESSAGES, **LONG))
        chunks = await client.chat.completions.create(messages=MESSAGES, stream=True, **LONG)
        async with client.responses.stream(input="Hi", **LONG) as response, claude.messages.stream(messages=MESSAGES, max_tokens=1000, **LONG) as message:
            await asyncio.to_thread(run_crash_step, "await-requests")
            kill_time = time.time()
            os.kill(int(os.environ["FIRST_GATEWAY_PID"]), signal.SIGKILL)

            async def read_chunks() -> str:
                return "".join([chunk.choices[0].delta.content or "" async for chunk in chunks])

            chat_text, final_response, message_text, _ = await asyncio.gather(
                read_chunks(), response.get_final_response(), message.get_final_text(), restore_speed_after_retries()
            )
        results = [await pending_result, await pending_blocking_result]
        self.assertNotEqual(results[0].id, results[1].id)
        for result in results:
            self.assertLess(get_creation_time(result.id), kill_time)
        texts = [chat_text, final_response.output_text, message_text, *(result.choices[0].message.content for result in results)]
        pathlib.Path(os.environ["RESUMED_TEXTS_PATH"]).write_text(json.dumps(texts))


if __name__ == "__main__":
    unittest.main()
