"""Runs SGLang with chunks that do not depend on the machine's load.

SGLang merges a request's outputs whenever its HTTP process falls behind, and the result of its parsers depends on that.
Here each output is one chunk, unless the request has a `user` such as "chunks=1,3", whose sizes then repeat.
It patches internal interfaces, so it belongs to the version in requirements.txt.
"""

import copy
import itertools
import runpy


class OutputQueue(list):
    """Holds each output as it was on arrival. SGLang's refer to lists that keep growing."""

    def __init__(self, state):
        self.state = state

    def append(self, output):
        output = copy.deepcopy(output)
        if output.get("text", "") is None:
            output["text"] = self.state.get_text()
        super().append(output)


class ChunkReader:
    """Stands in for a ReqState and its event, and passes on one chunk of outputs at a time."""

    def __init__(self, state, sizes):
        self.state, self.sizes, self.event = state, itertools.cycle(sizes), self
        self.size, self.finished = next(self.sizes), False

    def __getattr__(self, name):
        return getattr(self.state, name)

    async def wait(self):
        state = self.state
        while len(state.out_list) < self.size and not (state.finished and state.out_list):
            state.event.clear()
            await state.event.wait()

    def clear(self):
        pass

    @property
    def out_list(self):
        return self.state.out_list[: self.size]

    @out_list.setter
    def out_list(self, _):
        del self.state.out_list[: self.size]
        self.size, self.finished = next(self.sizes), self.state.finished and not self.state.out_list


def fix_chunks():
    from sglang.srt.managers.tokenizer_manager import ReqState, TokenizerManager

    initialize_state, stream_response = ReqState.__init__, TokenizerManager._stream_one_response

    def initialize_state_with_queue(state, *arguments, **keywords):
        initialize_state(state, *arguments, **keywords)
        state.out_list = OutputQueue(state)

    def stream_response_in_chunks(manager, obj, state, request=None):
        user = getattr(request, "_json", {}).get("user") or ""
        sizes = map(int, user.removeprefix("chunks=").split(",")) if user.startswith("chunks=") else [1]
        return stream_response(manager, obj, ChunkReader(state, sizes), request)

    ReqState.__init__, TokenizerManager._stream_one_response = initialize_state_with_queue, stream_response_in_chunks


if __name__ == "__main__":
    fix_chunks()
    runpy.run_module("sglang.launch_server", run_name="__main__")
