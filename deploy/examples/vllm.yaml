# A Deployment of vLLM, to which the chart's patch adds a sidecar. See docs/kubernetes.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: my-model-server
spec:
  replicas: 4
  selector:
    matchLabels:
      app.kubernetes.io/name: my-model-server
  template:
    metadata:
      labels:
        app.kubernetes.io/name: my-model-server
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      containers:
        - name: vllm
          # Pin this to the version that you have tested.
          image: vllm/vllm-openai:latest
          # Only the sidecar can reach vLLM. --max-num-seqs equals the pool's slots.
          command: [vllm, serve, Qwen/Qwen3-8B]
          args:
            - --served-model-name=my-model
            - --host=127.0.0.1
            - --port=8000
            - --max-num-seqs=16
            # The parsers belong to the model. Without its reasoning parser, no reply is preempted.
            - --reasoning-parser=qwen3
            - --enable-auto-tool-choice
            - --tool-call-parser=hermes
            # This adds cached_tokens to the usage.
            - --enable-prompt-tokens-details
          readinessProbe:
            exec:
              command: [python3, -c, "import urllib.request; urllib.request.urlopen('http://127.0.0.1:8000/health')"]
            periodSeconds: 10
            timeoutSeconds: 5
          resources:
            limits: {nvidia.com/gpu: 1}
          volumeMounts:
            - {name: shared-memory, mountPath: /dev/shm}
      volumes:
        - name: shared-memory
          emptyDir: {medium: Memory, sizeLimit: 2Gi}
