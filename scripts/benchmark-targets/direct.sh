# No gateway: one server with unlimited slots. What remains of the added wait is the
# measurement's own error. Sourced by scripts/benchmark-local.

servers=1 slot_count=1000000

start_target() {
  urls=("http://127.0.0.1:${server_ports[0]}")
  bench_flags+=(--plain)
  # The CPU and memory figures describe the simulated server.
  gateway_pids=("${child_pids[@]}")
}
