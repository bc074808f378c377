# Lengthwise replicas. Sourced by scripts/benchmark-local.

# A policy that never preempts can keep a short max_wait only by refusing requests, which would hide its queueing delay.
if [[ $policy == fcfs ]]; then
  max_wait=${max_wait:-24h}
  scheduler_config=${scheduler_config:-max_slowdown: 1000}
fi

print_gateway_config() {
  local index scheduler="max_wait: $max_wait, max_pause: $max_pause${policy:+, policy: $policy}${predictor:+, predictor: $predictor}"
  echo "replicas:"
  for ((index = 1; index <= replicas; index++)); do
    printf '  - {name: gw%d, listen: "127.0.0.1:%d", peer: "127.0.0.1:%d", admin: "127.0.0.1:%d"}\n' \
      "$index" $((base_port + index)) $((base_port + 100 + index)) $((base_port + 200 + index))
  done
  printf 'pools:\n  - model: sim\n    slots: %d\n    continuation: prefill\n' "$slot_count"
  [[ $workload != mixed ]] || echo '    reasoning_continuation: field'
  echo '    servers:'
  printf "      - $server_scheme://127.0.0.1:%d\n" "${server_ports[@]}"
  [[ $workload != herd ]] || scheduler+=", load_view_delay: $(evaluate_expression "200 / $time_scale")ms"
  echo "scheduler: {$scheduler${scheduler_config:+, $scheduler_config}}"
  ! $tls || echo "tls: {cert_file: certificate.pem, key_file: certificate.pem.key}"
  echo "$config"
}

start_target() {
  local index url
  label="$replicas replicas${policy:+, $policy}${predictor:+, $predictor predictor}"
  print_gateway_config >"$output/lengthwise.yaml"
  for ((index = 1; index <= replicas; index++)); do
    start_gateway_process "gw$index" "${gateway_binary:-$binary}" serve \
      --config "$output/lengthwise.yaml" --node "gw$index" --data-dir "$temporary_directory/gw$index"
    urls+=("$scheme://127.0.0.1:$((base_port + index))")
  done
  for url in "${urls[@]}"; do
    wait_until_ready "$url/readyz"
  done
}
