"""Write a Llama model as an 8-bit GGUF file for llama.cpp.

Usage: convert_model.py MODEL PRE_TOKENIZER OUTPUT_PATH

MODEL is a directory or a Hugging Face model name. PRE_TOKENIZER is llama.cpp's name for its splitting rules.
"""

import json
import sys
from pathlib import Path

import gguf
import ml_dtypes
import numpy as np
import safetensors
from huggingface_hub import hf_hub_download


def read_model_file(model: str, file_name: str) -> bytes:
    return Path(Path(model, file_name) if Path(model).is_dir() else hf_hub_download(model, file_name)).read_bytes()


def add_hyperparameters(writer: gguf.GGUFWriter, config: dict) -> None:
    writer.add_context_length(config["max_position_embeddings"])
    writer.add_embedding_length(config["hidden_size"])
    writer.add_feed_forward_length(config["intermediate_size"])
    writer.add_block_count(config["num_hidden_layers"])
    writer.add_head_count(config["num_attention_heads"])
    writer.add_head_count_kv(config["num_key_value_heads"])
    writer.add_layer_norm_rms_eps(config["rms_norm_eps"])
    writer.add_rope_freq_base(config.get("rope_parameters", config)["rope_theta"])


def add_tokenizer(writer: gguf.GGUFWriter, model: str, config: dict) -> None:
    tokenizer = json.loads(read_model_file(model, "tokenizer.json"))
    vocabulary = tokenizer["model"]["vocab"] | {token["content"]: token["id"] for token in tokenizer["added_tokens"]}
    tokens = sorted(vocabulary, key=vocabulary.get)
    added_types = {
        token["content"]: gguf.TokenType.CONTROL if token["special"] else gguf.TokenType.USER_DEFINED
        for token in tokenizer["added_tokens"]
    }
    writer.add_tokenizer_model("gpt2")
    writer.add_token_list(tokens)
    writer.add_token_types([added_types.get(token, gguf.TokenType.NORMAL) for token in tokens])
    writer.add_token_merges([merge if isinstance(merge, str) else " ".join(merge) for merge in tokenizer["model"]["merges"]])
    writer.add_bos_token_id(config["bos_token_id"])
    writer.add_eos_token_id(config["eos_token_id"])
    writer.add_chat_template(json.loads(read_model_file(model, "tokenizer_config.json"))["chat_template"])


def interleave_rotary_rows(weights: np.ndarray, head_count: int) -> np.ndarray:
    """Reorder each head's rows from two halves to the adjacent pairs that llama.cpp rotates."""
    return weights.reshape(head_count, 2, -1, weights.shape[1]).swapaxes(1, 2).reshape(weights.shape)


def add_tensors(writer: gguf.GGUFWriter, model: str, config: dict) -> None:
    name_map = gguf.get_tensor_name_map(gguf.MODEL_ARCH.LLAMA, config["num_hidden_layers"])
    quantization = gguf.GGMLQuantizationType.Q8_0
    for name, tensor in sorted(safetensors.deserialize(read_model_file(model, "model.safetensors"))):
        weights = np.frombuffer(tensor["data"], ml_dtypes.bfloat16).reshape(tensor["shape"]).astype(np.float32)
        if name.endswith("q_proj.weight"):
            weights = interleave_rotary_rows(weights, config["num_attention_heads"])
        elif name.endswith("k_proj.weight"):
            weights = interleave_rotary_rows(weights, config["num_key_value_heads"])
        gguf_name = name_map.get_name(name, try_suffixes=(".weight",))
        if weights.ndim == 1:
            writer.add_tensor(gguf_name, weights)
        else:
            writer.add_tensor(gguf_name, gguf.quantize(weights, quantization), raw_dtype=quantization)


def convert_model(model: str, pre_tokenizer: str, output_path: Path) -> None:
    config = json.loads(read_model_file(model, "config.json"))
    temporary_path = output_path.with_suffix(".partial")
    writer = gguf.GGUFWriter(temporary_path, "llama")
    add_hyperparameters(writer, config)
    writer.add_tokenizer_pre(pre_tokenizer)
    add_tokenizer(writer, model, config)
    add_tensors(writer, model, config)
    writer.write_header_to_file()
    writer.write_kv_data_to_file()
    writer.write_tensors_to_file()
    writer.close()
    temporary_path.rename(output_path)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    convert_model(sys.argv[1], sys.argv[2], Path(sys.argv[3]))
