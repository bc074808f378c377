# Scales the generation servers of one model to lengthwise:servers_desired, from autoscaling.yml. Needs KEDA 2.
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: my-model-servers
spec:
  # The Deployment of deploy/examples/vllm.yaml.
  scaleTargetRef:
    name: my-model-server
  # A pool without servers has no figure, because the size of a server is unknown.
  minReplicaCount: 2
  maxReplicaCount: 100
  advanced:
    horizontalPodAutoscalerConfig:
      behavior:
        # A stopped server's continuable replies move to another. To let the others end, give
        # its pod a preStop sleep and a termination grace period as long as the longest reply.
        scaleDown:
          stabilizationWindowSeconds: 600
          policies: [{type: Percent, value: 10, periodSeconds: 60}]
  triggers:
    - type: prometheus
      metadata:
        serverAddress: http://prometheus.monitoring:9090
        query: lengthwise:servers_desired{job="lengthwise", model="my-model"}
        threshold: "1"
        # Without data, keep the current size.
        ignoreNullValues: "false"
