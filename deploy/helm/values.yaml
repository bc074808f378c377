# docs/kubernetes.md describes the installation. The names of all objects begin with that of the release.

image:
  # Required. scripts/build-image builds the image.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# The configuration file of docs/configuration.md, without `replicas` and `tls`. `pools` is required.
# A `kubernetes` source needs no `kubeconfig`, and gets its Role. The chart also has the source
# `deployment: {name: NAME, container: vllm, port: 8000}`, for a Deployment in this namespace whose pods get a sidecar.
config: {}
# Further files beside the configuration, by name, such as a pool's `tls.ca_file`.
files: {}
# If false, a change of `config` or `files` restarts no pod, and needs `lengthwise reload`.
restartOnChange: true

# The Secret with the LENGTHWISE_ variables and each pool's `api_key_env`. The default is the name of the release.
secretName: ""

tls:
  # Disable this only if a service mesh encrypts the traffic.
  enabled: true
  # The Secret with tls.crt, tls.key and ca.crt. The default is RELEASE-tls.
  secretName: ""

# If true, `helm install` runs `lengthwise init` in a Job. `helm upgrade` only replaces a Job that has not succeeded.
found: true

# The names of the partitions, each of which gets `replicas.count` replicas. An undivided cluster's volumes are those
# of the partition `main`.
partitions: []

# The values of the nodes' label topology.kubernetes.io/zone that the pods may use. The replicas of each partition must
# then be spread evenly over them. Without this list, they are spread over all zones as far as possible.
zones: []

replicas:
  count: 5
  storage:
    size: 50Gi
    # The default is the cluster's.
    className: ""
  # There is no CPU limit, because throttling would delay first tokens and heartbeats.
  resources:
    requests: {cpu: "2", memory: 4Gi}
    limits: {memory: 4Gi}
  # The `zone` of each replica in the configuration, by pod name. Fill it in once the volumes are bound to their zones.
  zoneByName: {}
  service: {type: ClusterIP, annotations: {}}
  env: []
  podAnnotations: {}
  podLabels: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

frontends:
  enabled: false
  minCount: 3
  maxCount: 60
  # Half of the requested CPU leaves room for a burst and for the loss of a zone.
  targetCPUPercent: 50
  resources:
    requests: {cpu: "1", memory: 2Gi}
    limits: {memory: 2Gi}
  service: {type: ClusterIP, annotations: {}}
  env: []
  podAnnotations: {}
  podLabels: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

sidecars:
  # The longest time for which replies that cannot move may finish in a terminating pod.
  shutdownGrace: 10m
  # The memory limit allows for 16 prompts of 32 MiB, which are held twice until the engine answers.
  resources:
    requests: {cpu: 100m, memory: 64Mi}
    limits: {memory: 2Gi}

networkPolicy:
  enabled: true
  # The namespace of Prometheus, which may reach the admin ports.
  monitoringNamespace: monitoring

monitoring:
  # PodMonitors and a PrometheusRule for the Prometheus Operator, and a ConfigMap with the Grafana dashboard.
  # The Secret must have LENGTHWISE_READ_TOKEN.
  enabled: false
  # The labels by which your Prometheus selects those objects.
  labels: {}
