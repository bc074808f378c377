"""Conformance tests for the official Python SDK. external_test.go supplies the cluster."""

import itertools
import json
import os
import pathlib
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor

import openai
import pydantic
from crash_control import run_crash_step

FIRST, SECOND, THIRD = (
    openai.OpenAI(base_url=url, api_key=os.environ["LENGTHWISE_API_KEY"], max_retries=10)
    for url in os.environ["LENGTHWISE_URLS"].split(",")
)
TOKEN_COUNT = 12
SHORT = {"model": "sim", "extra_body": {"sim_reply": {"nonce": "1", "tokens": TOKEN_COUNT}}}
LONG = {"model": "sim", "extra_body": {"sim_reply": {"nonce": "2", "tokens": 400}}}
MESSAGES = [{"role": "user", "content": [{"type": "text", "text": "Hi"}]}]


class Note(pydantic.BaseModel):
    text: str


class ConformanceTest(unittest.TestCase):
    """Only test_gateway_crash uses FIRST, so the tests can run in any order."""

    def assert_complete(self, text: str) -> None:
        self.assertEqual(TOKEN_COUNT, len(text.split()), text)

    def test_models_and_legacy_stream(self) -> None:
        self.assertEqual(["sim"], [model.id for model in SECOND.models.list()])
        self.assert_complete("".join(chunk.choices[0].text for chunk in SECOND.completions.create(prompt="Hi", stream=True, **SHORT)))

    def test_errors_have_sdk_types(self) -> None:
        with self.assertRaises(openai.AuthenticationError):
            SECOND.with_options(api_key="invalid").models.list()
        with self.assertRaisesRegex(openai.BadRequestError, "previous_response_id"):
            SECOND.responses.create(input="Hi", previous_response_id="resp_1", **SHORT)

    def test_server_rejection_keeps_status_for_stream(self) -> None:
        with self.assertRaises(openai.BadRequestError):
            SECOND.chat.completions.create(model="sim", messages=[{"role": "user", "content": "word " * 20000}], stream=True)

    def test_previous_response_extends_prompt(self) -> None:
        first = SECOND.responses.create(input="Hi", **SHORT)
        second = THIRD.responses.create(input="Hi", previous_response_id=first.id, **SHORT)
        self.assertGreaterEqual(second.usage.input_tokens, first.usage.input_tokens + TOKEN_COUNT)

    def test_custom_tool_in_namespace_round_trip(self) -> None:
        adapter = pydantic.TypeAdapter(openai.types.responses.ResponseStreamEvent)
        tools = [{"type": "namespace", "name": "files", "description": "Files", "tools": [{"type": "custom", "name": "patch"}]}]
        stream = SECOND.responses.create(input="Hi", tools=tools, tool_choice="required", background=True, stream=True, **SHORT)
        events = [adapter.validate_python(event.to_dict()) for event in stream]
        self.assertEqual("response.queued", events[1].type)
        call = events[-1].response.output[0]
        self.assertEqual(("custom_tool_call", "files", "patch"), (call.type, call.namespace, call.name))
        output = [{"type": "custom_tool_call_output", "call_id": call.call_id, "output": "done"}]
        self.assert_complete(THIRD.responses.create(input=output, previous_response_id=events[-1].response.id, **SHORT).output_text)

    def test_chat_stream_equals_stored_result(self) -> None:
        with SECOND.chat.completions.stream(messages=MESSAGES, n=2, logprobs=True, stream_options={"include_usage": True}, **SHORT) as stream:
            live = stream.get_final_completion()
        stored = openai.types.chat.ChatCompletion.model_validate(THIRD.get(f"/requests/{live.id}", cast_to=object)["result"])
        self.assertEqual(2 * TOKEN_COUNT, live.usage.completion_tokens)
        for index in range(2):
            self.assert_complete(live.choices[index].message.content)
            self.assertEqual(live.choices[index].message.content, stored.choices[index].message.content)
            self.assertEqual(TOKEN_COUNT, len(stored.choices[index].logprobs.content))

    def test_chat_tool_call(self) -> None:
        result = SECOND.chat.completions.parse(messages=MESSAGES, tools=[openai.pydantic_function_tool(Note)], tool_choice="required", **SHORT)
        self.assert_complete(result.choices[0].message.tool_calls[0].function.parsed_arguments.text)

    def test_response_structured_output(self) -> None:
        with SECOND.responses.stream(input="Hi", text_format=Note, **SHORT) as stream:
            self.assert_complete(stream.get_final_response().output_parsed.text)

    def test_response_events_match_sdk_schema(self) -> None:
        adapter = pydantic.TypeAdapter(openai.types.responses.ResponseStreamEvent)
        stream = SECOND.responses.create(input="Hi", reasoning={"effort": "low"}, stream=True, **SHORT)
        events = [adapter.validate_python(event.to_dict()) for event in stream]
        self.assertEqual(["reasoning", "message"], [item.type for item in events[-1].response.output])

    def test_response_function_call_round_trip(self) -> None:
        tools = [{"type": "function", "name": "save", "parameters": {"type": "object"}, "strict": False}]
        history = [{"role": "user", "content": "Hi"}]
        with SECOND.responses.stream(input=history, tools=tools, tool_choice="required", **SHORT) as stream:
            call = stream.get_final_response().output[0]
        self.assert_complete(json.loads(call.arguments)["text"])
        history += [call, {"type": "function_call_output", "call_id": call.call_id, "output": "saved"}]
        self.assert_complete(THIRD.responses.create(input=history, tools=tools, **SHORT).output_text)

    def test_background_response_cancel_and_delete(self) -> None:
        response = SECOND.responses.create(model="sim", input="Write a report of 5000 words.", background=True)
        self.assertEqual("cancelled", THIRD.responses.cancel(response.id).status)
        openai.types.responses.Response.model_validate(THIRD.responses.retrieve(response.id).to_dict())
        THIRD.responses.delete(response.id)
        with self.assertRaisesRegex(openai.APIStatusError, "410"):
            SECOND.responses.retrieve(response.id)

    def test_gateway_crash(self) -> None:
        run_crash_step("throttle")
        chat_stream = FIRST.chat.completions.create(messages=MESSAGES, stream=True, **LONG)
        response_stream = FIRST.responses.create(input="Hi", background=True, stream=True, **LONG)
        chunks, events = list(itertools.islice(chat_stream, 10)), list(itertools.islice(response_stream, 10))
        os.kill(int(os.environ["FIRST_GATEWAY_PID"]), signal.SIGKILL)
        # The step waits for the failover, during which the streams must already resume.
        pending_restore = ThreadPoolExecutor().submit(run_crash_step, "restore")
        for received, stream in ((chunks, chat_stream), (events, response_stream)):
            with self.assertRaises(openai.APIConnectionError):
                received.extend(stream)

        headers = {"Idempotency-Key": chunks[0].id, "Last-Event-ID": str(len(chunks))}
        chunks.extend(SECOND.chat.completions.create(messages=MESSAGES, stream=True, extra_headers=headers, **LONG))
        events.extend(THIRD.responses.retrieve(events[0].response.id, stream=True, starting_after=events[-1].sequence_number))
        pending_restore.result()
        self.assertEqual(list(range(len(events))), [event.sequence_number for event in events])
        texts = [
            "".join(chunk.choices[0].delta.content or "" for chunk in chunks),
            "".join(event.delta for event in events if event.type == "response.output_text.delta"),
        ]
        with SECOND.responses.stream(response_id=events[0].response.id, starting_after=9) as replay:
            self.assertEqual(texts[1], replay.get_final_response().output_text)
        pathlib.Path(os.environ["RESUMED_TEXTS_PATH"]).write_text(json.dumps(texts))


if __name__ == "__main__":
    unittest.main()
