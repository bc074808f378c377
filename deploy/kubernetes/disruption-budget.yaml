apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: lengthwise
spec:
  # Five replicas then survive one unplanned failure during an eviction.
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: lengthwise
