# HAProxy with a queue that serves predicted-short requests first. It cannot predict,
# so the load generator tells it how each prompt looks. Sourced by scripts/benchmark-local.

source "$repository/scripts/benchmark-targets/haproxy.sh"
haproxy_rules='http-request set-priority-class int(1) if { req.hdr(x-predicted-length) -m str long }'
bench_flags+=(--send-prediction)
