"""Runs vLLM's command line with chunks that do not depend on the machine's load.

vLLM merges a request's outputs whenever its HTTP process falls behind, and the result of its parsers depends on that.
Here each output is one chunk, unless a chat request has a `user` such as "chunks=1,3", whose sizes then repeat.
It patches internal interfaces, so it belongs to the version in requirements.txt.
"""

import collections
import contextlib
import itertools


async def merge_outputs(outputs, sizes):
    sizes, merged = itertools.cycle(sizes), None
    async with contextlib.aclosing(outputs):
        async for output in outputs:
            if merged is None:
                merged, missing_count = output, next(sizes)
            else:
                merged.add(output, aggregate=True)
            missing_count -= 1
            if missing_count == 0 or merged.finished:
                yield merged
                merged = None


def fix_chunks():
    from vllm.entrypoints.openai.chat_completion.serving import OpenAIServingChat
    from vllm.v1.engine.output_processor import RequestOutputCollector

    put_output, stream_chat = RequestOutputCollector.put, OpenAIServingChat.chat_completion_stream_generator

    def get_backlog(collector):
        return vars(collector).setdefault("backlog", collections.deque())

    def queue_output(collector, output):
        if collector.aggregate and collector.output is not None:
            get_backlog(collector).append(output)
        else:
            put_output(collector, output)

    def take_output(collector):
        output, backlog = collector.output, get_backlog(collector)
        collector.output = backlog.popleft() if backlog else None
        if isinstance(output, Exception):
            raise output
        return output

    async def wait_for_output(collector):
        while collector.output is None:
            collector.ready.clear()
            await collector.ready.wait()
        return take_output(collector)

    def stream_chat_in_chunks(serving, request, outputs, *arguments, **keywords):
        if (request.user or "").startswith("chunks="):
            outputs = merge_outputs(outputs, map(int, request.user.removeprefix("chunks=").split(",")))
        return stream_chat(serving, request, outputs, *arguments, **keywords)

    RequestOutputCollector.put, RequestOutputCollector.get_nowait = queue_output, take_output
    RequestOutputCollector.get, OpenAIServingChat.chat_completion_stream_generator = wait_for_output, stream_chat_in_chunks


if __name__ == "__main__":
    from vllm.entrypoints.cli.main import main

    fix_chunks()
    main()
