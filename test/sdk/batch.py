"""Tests of the Batch API with the official Python SDK. external_test.go supplies the cluster."""

import json
import os
import signal
import tempfile
import time
import unittest

import openai

FIRST, SECOND, THIRD = (
    openai.OpenAI(base_url=url, api_key=os.environ["LENGTHWISE_API_KEY"], max_retries=10, _strict_response_validation=True)
    for url in os.environ["LENGTHWISE_URLS"].split(",")
)
TOKEN_COUNT = 12
CHAT = "/v1/chat/completions"
PROMPTS = {
    CHAT: {"messages": [{"role": "user", "content": "Grüße 😀"}]},
    "/v1/completions": {"prompt": "Hi"},
    "/v1/responses": {"input": "Hi"},
}


def build_file(endpoint: str, line_count: int, token_count: int = TOKEN_COUNT) -> str:
    body = {"model": "sim", "sim_reply": {"nonce": "1", "tokens": token_count}, **PROMPTS[endpoint]}
    lines = ({"custom_id": f"ü{index}", "method": "POST", "url": endpoint, "body": body} for index in range(line_count))
    return "\r\n".join(json.dumps(line, ensure_ascii=False) for line in lines)


def start_batch(content: bytes, endpoint: str = CHAT, client: openai.OpenAI = SECOND, **options) -> str:
    file = client.files.create(file=("input.jsonl", content), purpose="batch")
    return THIRD.batches.create(input_file_id=file.id, endpoint=endpoint, completion_window="24h", **options).id


def wait_for_batch(batch_id: str, is_reached=lambda batch: False) -> openai.types.Batch:
    while True:
        batch = SECOND.batches.retrieve(batch_id)
        if is_reached(batch) or batch.status not in ("validating", "in_progress", "cancelling"):
            return batch
        time.sleep(0.2)


def read_records(file_id: str | None) -> list[dict]:
    return [json.loads(line) for line in THIRD.files.content(file_id).text.splitlines()] if file_id else []


class BatchTest(unittest.TestCase):
    """Only test_cancellation_after_a_crash uses FIRST, so the tests can run in any order."""

    def test_every_endpoint_and_encoding(self) -> None:
        models = (openai.types.chat.ChatCompletion, openai.types.Completion, openai.types.responses.Response)
        batch_ids = [
            start_batch(build_file(endpoint, 3).encode(encoding), endpoint, metadata={"job": encoding})
            for endpoint, encoding in zip(PROMPTS, ("utf-16", "utf-8-sig", "utf-8"))
        ]
        for batch_id, model in zip(batch_ids, models):
            batch = wait_for_batch(batch_id)
            self.assertEqual(("completed", "sim", None), (batch.status, batch.model, batch.error_file_id))
            self.assertEqual(3 * TOKEN_COUNT, batch.usage.output_tokens)
            self.assertEqual("batch_output", SECOND.files.retrieve(batch.output_file_id).purpose)
            records = read_records(batch.output_file_id)
            self.assertCountEqual(["ü0", "ü1", "ü2"], [record["custom_id"] for record in records])
            for record in records:
                model.model_validate(record["response"]["body"])
        listed = [batch for batch in SECOND.batches.list(limit=1) if batch.id in batch_ids]
        self.assertEqual(["utf-8", "utf-8-sig", "utf-16"], [batch.metadata["job"] for batch in listed])

    def test_file_lifecycle(self) -> None:
        content = build_file(CHAT, 1).encode()
        file = SECOND.files.create(file=("ü.jsonl", content), purpose="batch", expires_after={"anchor": "created_at", "seconds": 3600})
        self.assertEqual(("ü.jsonl", len(content), 3600), (file.filename, file.bytes, file.expires_at - file.created_at))
        self.assertEqual(file, THIRD.files.wait_for_processing(file.id))
        self.assertEqual(content, THIRD.files.content(file.id).content)
        self.assertIn(file, list(THIRD.files.list(purpose="batch", limit=2)))
        self.assertTrue(THIRD.files.delete(file.id).deleted)
        with self.assertRaises(openai.NotFoundError):
            SECOND.files.retrieve(file.id)

    def test_bad_line_has_its_number(self) -> None:
        batch = wait_for_batch(start_batch((build_file(CHAT, 2) + "\n\n" + build_file(CHAT, 1)).encode()))
        self.assertEqual(("failed", "duplicate_custom_id", 4), (batch.status, batch.errors.data[0].code, batch.errors.data[0].line))

    def test_oversized_files_are_refused(self) -> None:
        with tempfile.TemporaryFile() as sparse_file:
            sparse_file.truncate(400 << 20)
            for content, code in ((sparse_file, "file_too_large"), (b"{}\n" * 50_001, "too_many_lines")):
                with self.assertRaises(openai.APIStatusError) as caught:
                    SECOND.with_options(max_retries=0).files.create(file=("input.jsonl", content), purpose="batch")
                self.assertEqual((413, code), (caught.exception.status_code, caught.exception.code))

    def test_cancellation_after_a_crash(self) -> None:
        line_count = 1000
        batch_id = start_batch(build_file(CHAT, line_count, 100).encode(), client=FIRST)
        count = wait_for_batch(batch_id, lambda batch: batch.request_counts.completed > 0).request_counts.completed
        os.kill(int(os.environ["FIRST_GATEWAY_PID"]), signal.SIGKILL)
        wait_for_batch(batch_id, lambda batch: batch.request_counts.completed > count + 64)
        self.assertEqual("cancelling", THIRD.batches.cancel(batch_id).status)
        batch = wait_for_batch(batch_id)
        outputs, errors = read_records(batch.output_file_id), read_records(batch.error_file_id)
        self.assertEqual("cancelled", batch.status)
        self.assertEqual({"total": line_count, "completed": len(outputs), "failed": len(errors)}, batch.request_counts.to_dict())
        self.assertCountEqual([f"ü{index}" for index in range(line_count)], [record["custom_id"] for record in outputs + errors])
        self.assertEqual({"batch_cancelled"}, {record["error"]["code"] for record in errors})


if __name__ == "__main__":
    unittest.main()
