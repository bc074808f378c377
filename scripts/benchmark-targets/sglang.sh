# One SGLang router. Sourced by scripts/benchmark-local.

# The router promises no bound on the wait.
max_wait=${max_wait:-1h}

# With both balance thresholds at their minimum, cache_aware sends each request to the
# server with the fewest running ones, which is its best on plain servers. On caching
# servers it runs with its default thresholds. Requests queue at the servers, because the
# router's own queue (--max-concurrent-requests) answers 408 long before its configured timeout.
start_target() {
  local flags=() balance_ratio=1
  if [[ $server_model == caching ]]; then
    balance_threshold=${balance_threshold:-64} balance_ratio=1.5
  fi
  ! $tls || flags=(--tls-cert-path "$output/certificate.pem" --tls-key-path "$output/certificate.pem.key")
  select_python_peer sglang
  start_gateway_process sglang env HF_HUB_OFFLINE=1 python3 -m sglang_router.launch_router \
    --host 127.0.0.1 --port "$base_port" --prometheus-host 127.0.0.1 --prometheus-port $((base_port + 200)) \
    --worker-urls "${server_ports[@]/#/http://127.0.0.1:}" --worker-startup-check-interval 1 \
    --policy "${policy:-cache_aware}" \
    --balance-abs-threshold "${balance_threshold:-0}" --balance-rel-threshold "$balance_ratio" \
    --request-timeout-secs 3600 --history-backend none --log-level warn "${flags[@]}"
  urls=("$scheme://127.0.0.1:$base_port")
  bench_flags+=(--plain)
  wait_until_ready "${urls[0]}/readiness"
}
