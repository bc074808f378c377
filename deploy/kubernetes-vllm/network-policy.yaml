apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: my-model-server
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: my-model-server
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: 7100
      from:
        - podSelector:
            matchLabels:
              app.kubernetes.io/name: lengthwise
    - ports:
        - port: 7101
      from:
        # The namespace of Prometheus.
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: monitoring
