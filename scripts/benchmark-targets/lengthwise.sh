# Lengthwise replicas. Sourced by scripts/benchmark-local.

# A policy that never preempts can keep a short max_wait only by refusing requests, which would hide its queueing delay.
if [[ $policy == fcfs ]]; then
  max_wait=${max_wait:-24h}
  scheduler_config=${scheduler_config:-max_slowdown: 1000}
fi

print_gateway_config() {
  local index partition='' scheduler="max_wait: $max_wait, max_pause: $max_pause${policy:+, policy: $policy}${predictor:+, predictor: $predictor}"
  echo "replicas:"
  for ((index = 1; index <= replicas; index++)); do
    ((partitions == 0)) || partition=", partition: p$(((index - 1) % partitions))"
    printf '  - {name: gw%d, listen: "127.0.0.1:%d", peer: "127.0.0.1:%d", admin: "127.0.0.1:%d"%s}\n' \
      "$index" $((base_port + index)) $((base_port + 100 + index)) $((base_port + 200 + index)) "$partition"
  done
  printf 'pools:\n  - model: sim\n    slots: %d\n    continuation: prefill\n' "$slot_count"
  [[ $workload != mixed && $workload != production ]] || echo '    reasoning_continuation: field'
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
  if ((partitions > 0)); then
    label="$partitions partitions, $label"
    export LENGTHWISE_TEST_MIN_PARTITION_SERVERS=${LENGTHWISE_TEST_MIN_PARTITION_SERVERS:-1}
  fi
  print_gateway_config >"$output/lengthwise.yaml"
  for ((index = 1; index <= replicas; index++)); do
    start_gateway_process "gw$index" "${gateway_binary:-$binary}" serve \
      --config "$output/lengthwise.yaml" --node "gw$index" --data-dir "$temporary_directory/gw$index"
    urls+=("$scheme://127.0.0.1:$((base_port + index))")
  done
  for url in "${urls[@]}"; do
    wait_until_ready "$url/readyz"
  done
  ((frontends == 0)) || start_frontends
}

# start_frontends replaces urls with those of the front ends. Each has its admin address 100 ports higher.
start_frontends() {
  local index port replica_urls=("${urls[@]}") flags=()
  label+=", $frontends front ends" urls=()
  ! $tls || flags=(--tls-cert-file "$output/certificate.pem" --tls-key-file "$output/certificate.pem.key" --ca-file "$output/certificate.pem")
  for ((index = 1; index <= frontends; index++)); do
    port=$((base_port + replicas + index))
    start_process "frontend$index" "${frontend_cpus:-$gateway_cpus}" "${gateway_binary:-$binary}" frontend \
      --listen "127.0.0.1:$port" --admin "127.0.0.1:$((port + 100))" "${replica_urls[@]/#/--url=}" "${flags[@]}"
    frontend_pids+=($!) urls+=("$scheme://127.0.0.1:$port")
    wait_until_ready "${urls[-1]}/readyz"
  done
}
