#!/usr/bin/env bash
# Runs SGLang on the CPU. Usage: start.sh ENVIRONMENT_DIRECTORY MODEL_DIRECTORY PORT [OPTION]...
# It also listens on ports for torch.distributed, on every interface, so run it in a network namespace.
PYTHONPATH=$(dirname "$0") SGLANG_USE_CPU_ENGINE=1 TORCHDYNAMO_DISABLE=1 OMP_NUM_THREADS=1 \
  SGLANG_HOST_IP=127.0.0.1 GLOO_SOCKET_IFNAME=lo HF_HUB_OFFLINE=1 SGLANG_TIMEOUT_KEEP_ALIVE=3600 \
  exec "$1/bin/python" "$(dirname "$0")/serve.py" --model-path "$2" --served-model-name tiny \
  --host 127.0.0.1 --port "$3" \
  --device cpu --sampling-backend pytorch --attention-backend torch_native --disable-overlap-schedule \
  --context-length 256 --max-total-tokens 4096 --max-running-requests 1 --enable-priority-scheduling \
  --reasoning-parser qwen3 --tool-call-parser qwen "${@:4}"
