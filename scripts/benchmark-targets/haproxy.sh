# One HAProxy instance with a global first-come queue. Sourced by scripts/benchmark-local.

# HAProxy promises no bound on the wait.
max_wait=${max_wait:-1h}

print_haproxy_config() {
  local port bind_options='' server_options=''
  ! $tls || bind_options="ssl crt $output/certificate.pem"
  [[ $workload != herd ]] || server_options='check inter 200ms rise 1 fall 1'
  cat <<CONFIG
defaults
  mode http
  option http-no-delay
  option redispatch
  timeout connect 5s
  timeout client 1h
  timeout server 1h
  timeout queue 1h
listen generation
  bind 127.0.0.1:$base_port $bind_options
  balance leastconn
  http-reuse always
  option httpchk GET /health
  ${haproxy_rules:-}
CONFIG
  for port in "${server_ports[@]}"; do
    echo "  server port$port 127.0.0.1:$port maxconn $slot_count $server_options"
  done
}

start_target() {
  print_haproxy_config >"$output/haproxy.cfg"
  start_gateway_process haproxy "${HAPROXY:-haproxy}" -db -f "$output/haproxy.cfg"
  urls=("$scheme://127.0.0.1:$base_port")
  bench_flags+=(--plain)
  wait_until_ready "${urls[0]}/health"
}
