"""A worker for `vllm serve --worker-cls` that needs no GPU.

vLLM's official wheel has no CPU kernels. This class supplies only the next token, greedily and without a
KV cache. It applies logit_bias and the penalties in the order of vLLM's sampler, and reports logprobs from before
them, as that does. The API server, templates, scheduler, detokenizer, parsers and grammars remain vLLM's own.
It implements internal interfaces, so it belongs to the version in requirements.txt.
"""

import numpy
import torch
import transformers
import xgrammar
from vllm.v1 import outputs
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager
from vllm.v1.kv_cache_interface import AttentionSpec
from vllm.v1.worker import worker_base

MAX_LOGPROB_COUNT = 20
SIMULATED_CACHE_BYTES = 32 << 20
UNUSED_HOOKS = (
    "get_kv_connector_handshake_metadata",
    "init_device",
    "initialize_from_config",
    "probe_forward",
    "reset_encoder_cache",
    "shutdown",
    "synchronize_device",
    "take_draft_token_ids",
)


def adjust_logits(logits: torch.Tensor, parameters, token_ids: list[int], prompt_length: int) -> None:
    for token_id, bias in (parameters.logit_bias or {}).items():
        logits[token_id] += bias
    seen_ids, scale = [*set(token_ids)], parameters.repetition_penalty
    logits[seen_ids] *= torch.where(logits[seen_ids] > 0, 1 / scale, scale)
    counts = torch.bincount(torch.tensor(token_ids[prompt_length:], dtype=torch.int64), minlength=len(logits))
    logits -= parameters.frequency_penalty * counts + parameters.presence_penalty * (counts > 0)


class GreedyWorker(worker_base.WorkerBase):
    def load_model(self, **_) -> None:
        self.model = transformers.AutoModelForCausalLM.from_pretrained(self.model_config.model).float()
        self.token_ids_by_request: dict[str, list[int]] = {}
        self.new_data_by_request = {}
        # Maps each request of the current step to whether the step reaches the end of its prompt.
        self.is_decoding_by_request: dict[str, bool] = {}

    def execute_model(self, scheduler_output):
        histories, cached = self.token_ids_by_request, scheduler_output.scheduled_cached_reqs
        for request_id in scheduler_output.finished_req_ids:
            histories.pop(request_id, None)
            self.new_data_by_request.pop(request_id, None)
        positions = dict(zip(cached.req_ids, cached.num_computed_tokens))
        for added in scheduler_output.scheduled_new_reqs:
            histories[added.req_id], positions[added.req_id] = [*added.prefill_token_ids], added.num_computed_tokens
            self.new_data_by_request[added.req_id] = added
        self.is_decoding_by_request = {
            request_id: positions[request_id] + step_length >= len(histories[request_id])
            for request_id, step_length in scheduler_output.num_scheduled_tokens.items()
        }
        return None if self.is_decoding_by_request else outputs.EMPTY_MODEL_RUNNER_OUTPUT

    def sample_tokens(self, grammar_output) -> outputs.ModelRunnerOutput:
        masks = dict(zip(grammar_output.structured_output_request_ids, grammar_output.grammar_bitmask)) if grammar_output else {}
        row_count = len(self.is_decoding_by_request)
        new_token_ids = [[] for _ in range(row_count)]
        logprobs = outputs.LogprobsLists(
            numpy.zeros((row_count, 1 + MAX_LOGPROB_COUNT), dtype=numpy.int32),
            numpy.zeros((row_count, 1 + MAX_LOGPROB_COUNT), dtype=numpy.float32),
            numpy.zeros(row_count, dtype=numpy.int32),
        )
        for row, (request_id, is_decoding) in enumerate(self.is_decoding_by_request.items()):
            if is_decoding:
                token_id, raw_logprobs = self.append_best_token(request_id, masks.get(request_id))
                new_token_ids[row].append(token_id)
                reported_ids = [token_id, *raw_logprobs.topk(MAX_LOGPROB_COUNT).indices.tolist()]
                logprobs.logprob_token_ids[row], logprobs.logprobs[row] = reported_ids, raw_logprobs[reported_ids]
                logprobs.sampled_token_ranks[row] = (raw_logprobs >= raw_logprobs[token_id]).sum()
        return outputs.ModelRunnerOutput(
            req_ids=[*self.is_decoding_by_request], sampled_token_ids=new_token_ids, logprobs=logprobs
        )

    @torch.no_grad()
    def append_best_token(self, request_id: str, grammar_mask) -> tuple[int, torch.Tensor]:
        token_ids, new_data = self.token_ids_by_request[request_id], self.new_data_by_request[request_id]
        logits = self.model(torch.tensor([token_ids]), use_cache=False).logits[0, -1].clone()
        if grammar_mask is not None:
            xgrammar.apply_token_bitmask_inplace(logits, torch.tensor(grammar_mask))
        raw_logprobs = logits.log_softmax(0)
        adjust_logits(logits, new_data.sampling_params, token_ids, len(new_data.prompt_token_ids))
        token_ids.append(logits.argmax().item())
        return token_ids[-1], raw_logprobs

    def get_supported_tasks(self):
        return ("generate",)

    def compile_or_warm_up_model(self):
        return worker_base.CompilationTimes(0, 0)

    # The scheduler accounts for the blocks of one attention layer, which nothing allocates.

    def determine_available_memory(self) -> int:
        return SIMULATED_CACHE_BYTES

    def get_supported_kv_cache_layouts(self) -> list[str]:
        return ["LBHNC"]

    def get_kv_cache_layer_configs(self):
        layer = AttentionSpec(block_size=self.cache_config.block_size, head_size=64, num_kv_heads=2, dtype=torch.bfloat16)
        return {"model.layers.0.attention": FullAttentionManager.layer_config(layer)}


for hook in UNUSED_HOOKS:
    setattr(GreedyWorker, hook, lambda *_, **__: None)
