# One LiteLLM proxy with --replicas worker processes and no database. Sourced by scripts/benchmark-local.

# LiteLLM promises no bound on the wait.
max_wait=${max_wait:-1h}

# max_parallel_requests answers 429 instead of queueing, so it is unset and requests queue at the servers.
print_litellm_config() {
  echo "model_list:"
  printf '  - {model_name: sim, litellm_params: {model: hosted_vllm/sim, api_base: "http://127.0.0.1:%d/v1", api_key: unused}}\n' "${server_ports[@]}"
  echo "router_settings: {routing_strategy: ${policy:-least-busy}, timeout: 3600, num_retries: 0, disable_cooldowns: true}"
  echo "litellm_settings: {request_timeout: 3600}"
  echo "general_settings: {master_key: os.environ/LENGTHWISE_API_KEY, disable_spend_logs: true}"
}

start_target() {
  local flags=()
  ! $tls || flags=(--ssl_certfile_path "$output/certificate.pem" --ssl_keyfile_path "$output/certificate.pem.key")
  select_python_peer litellm
  print_litellm_config >"$output/litellm.yaml"
  export LENGTHWISE_API_KEY=sk-$SRANDOM$SRANDOM$SRANDOM$SRANDOM
  # The LITELLM_LOCAL_ variables select bundled copies of files that LiteLLM otherwise downloads.
  start_gateway_process litellm env LITELLM_MODE=PRODUCTION LITELLM_LOG=ERROR AIOHTTP_CONNECTOR_LIMIT=0 AIOHTTP_CONNECTOR_LIMIT_PER_HOST=0 \
    LITELLM_LOCAL_{MODEL_COST_MAP,ANTHROPIC_BETA_HEADERS,AUTOROUTER_PRESETS,BLOG_POSTS,POLICY_TEMPLATES}=True \
    python3 "$PYTHONPATH/bin/litellm" --config "$output/litellm.yaml" --host 127.0.0.1 --port "$base_port" \
    --num_workers "$replicas" --timeout_worker_healthcheck 120 "${flags[@]}"
  urls=("$scheme://127.0.0.1:$base_port")
  bench_flags+=(--plain)
  wait_until_ready "${urls[0]}/health/liveliness"
}
