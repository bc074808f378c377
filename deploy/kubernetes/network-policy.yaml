apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: lengthwise
spec:
  podSelector:
    matchLabels:
      app.kubernetes.io/name: lengthwise
  policyTypes: [Ingress]
  ingress:
    - ports:
        - port: 8081
    - ports:
        - port: 7081
        - port: 9081
      from:
        - podSelector:
            matchLabels:
              app.kubernetes.io/name: lengthwise
    - ports:
        - port: 9081
      from:
        # The namespace of Prometheus.
        - namespaceSelector:
            matchLabels:
              kubernetes.io/metadata.name: monitoring
