"""A worker for `vllm serve --worker-cls` that needs no GPU.

vLLM's official wheel has no CPU kernels. This class supplies only the next token, greedily and without a
KV cache. The API server, templates, scheduler, detokenizer, parsers and grammars remain vLLM's own.
It implements internal interfaces, so it belongs to the version in requirements.txt.
"""

import torch
import transformers
import xgrammar
from vllm.v1 import outputs
from vllm.v1.core.single_type_kv_cache_manager import FullAttentionManager
from vllm.v1.kv_cache_interface import AttentionSpec
from vllm.v1.worker import worker_base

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


class GreedyWorker(worker_base.WorkerBase):
    def load_model(self, **_) -> None:
        self.model = transformers.AutoModelForCausalLM.from_pretrained(self.model_config.model).float()
        self.token_ids_by_request: dict[str, list[int]] = {}
        # Maps each request of the current step to whether the step reaches the end of its prompt.
        self.is_decoding_by_request: dict[str, bool] = {}

    def execute_model(self, scheduler_output):
        histories, cached = self.token_ids_by_request, scheduler_output.scheduled_cached_reqs
        for request_id in scheduler_output.finished_req_ids:
            histories.pop(request_id, None)
        positions = dict(zip(cached.req_ids, cached.num_computed_tokens))
        for added in scheduler_output.scheduled_new_reqs:
            histories[added.req_id], positions[added.req_id] = [*added.prefill_token_ids], added.num_computed_tokens
        self.is_decoding_by_request = {
            request_id: positions[request_id] + step_length >= len(histories[request_id])
            for request_id, step_length in scheduler_output.num_scheduled_tokens.items()
        }
        return None if self.is_decoding_by_request else outputs.EMPTY_MODEL_RUNNER_OUTPUT

    def sample_tokens(self, grammar_output) -> outputs.ModelRunnerOutput:
        masks = dict(zip(grammar_output.structured_output_request_ids, grammar_output.grammar_bitmask)) if grammar_output else {}
        new_token_ids = [
            [self.append_best_token(self.token_ids_by_request[request_id], masks.get(request_id))] if is_decoding else []
            for request_id, is_decoding in self.is_decoding_by_request.items()
        ]
        return outputs.ModelRunnerOutput(req_ids=[*self.is_decoding_by_request], sampled_token_ids=new_token_ids)

    @torch.no_grad()
    def append_best_token(self, token_ids: list[int], grammar_mask) -> int:
        logits = self.model(torch.tensor([token_ids]), use_cache=False).logits[0, -1].clone()
        if grammar_mask is not None:
            xgrammar.apply_token_bitmask_inplace(logits, torch.tensor(grammar_mask))
        token_ids.append(logits.argmax().item())
        return token_ids[-1]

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
