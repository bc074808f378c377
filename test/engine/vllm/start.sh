#!/usr/bin/env bash
# Runs vLLM on the CPU. Usage: start.sh ENVIRONMENT_DIRECTORY MODEL_DIRECTORY PORT [OPTION]...
PYTHONPATH=$(dirname "$0") VLLM_TARGET_DEVICE=cpu VLLM_CPU_OMP_THREADS_BIND=nobind OMP_NUM_THREADS=1 CUDA_VISIBLE_DEVICES='' \
  VLLM_HOST_IP=127.0.0.1 VLLM_NO_USAGE_STATS=1 VLLM_HTTP_TIMEOUT_KEEP_ALIVE=3600 HF_HUB_OFFLINE=1 \
  exec "$1/bin/python" "$(dirname "$0")/serve.py" serve "$2" --served-model-name tiny --host 127.0.0.1 --port "$3" \
  --worker-cls greedy_worker.GreedyWorker --enforce-eager --block-size 16 --max-model-len 256 --max-num-seqs 4 \
  --reasoning-parser "${REASONING_PARSER:-qwen3}" --enable-auto-tool-choice --tool-call-parser "${TOOL_PARSER:-hermes}" \
  "${@:4}"
