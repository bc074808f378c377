"""Uses fallbacks, streamed tool arguments, tiers and embeddings through each entry of applications_test.go's cluster."""

import os

import anthropic
import openai

MESSAGES = [{"role": "user", "content": "Hi"}]

for url in os.environ["ENTRY_URLS"].split(","):
    options = {"api_key": os.environ["LENGTHWISE_API_KEY"], "max_retries": 8}
    client = openai.OpenAI(base_url=url + "/v1", **options)
    response = client.responses.create(model="chat", input="Hi")
    assert (response.model, response.output_text) == ("hosted", "hosted"), response
    response = client.responses.create(
        model="sim", input="Hi", max_output_tokens=3, service_tier="priority", extra_headers={"x-llm-d-slo-ttft-ms": "5000"}
    )
    assert response.service_tier == "priority", response
    vectors = client.embeddings.create(model="embed", input=["a", "abc"]).data
    assert [item.embedding[0] for item in vectors] == [1, 3], vectors

    # The provider refuses the template argument with which the gateway switches reasoning off.
    messages = anthropic.Anthropic(base_url=url, **options).messages
    message = messages.create(model="chat", max_tokens=9, messages=MESSAGES)
    assert (message.model, message.content[0].text) == ("hosted", "hosted"), message

    # The provider never ends this call, so withheld arguments would never arrive.
    tool = {"name": "write", "input_schema": {"type": "object"}, "eager_input_streaming": True}
    with messages.create(model="hosted", max_tokens=9, messages=MESSAGES, tools=[tool], stream=True) as stream:
        arguments = next(event.delta.partial_json for event in stream if event.type == "content_block_delta")
    assert arguments == '{"text":"', arguments
