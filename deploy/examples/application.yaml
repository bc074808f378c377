# An application with `lengthwise proxy` in each pod. Enter your images. See docs/proxy.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: my-application
spec:
  replicas: 2
  selector:
    matchLabels:
      app.kubernetes.io/name: my-application
  template:
    metadata:
      labels:
        app.kubernetes.io/name: my-application
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # The time in which the application must finish its replies, plus the proxy's --shutdown-grace.
      terminationGracePeriodSeconds: 330
      # The replicas announce names such as lengthwise-0.lengthwise-peers. From another namespace, add:
      # dnsConfig: {searches: [NAMESPACE.svc.cluster.local]}
      initContainers:
        # With restartPolicy, this container starts before the application and is stopped after it.
        - name: proxy
          image: registry.example.com/lengthwise:v0.5.0
          restartPolicy: Always
          args:
            - proxy
            - --listen=127.0.0.1:8080
            # The Service is enough: the first answer lists the replicas.
            - --url=https://lengthwise:8081
            - --ca-file=/etc/lengthwise-ca/ca.crt
            - --shutdown-grace=10s
          # There is no probe, because the kubelet cannot reach loopback.
          # No CPU limit: throttling would delay tokens. The memory limit allows for --max-buffered-mib.
          resources:
            requests: {cpu: 100m, memory: 64Mi}
            limits: {memory: 1Gi}
          securityContext:
            runAsNonRoot: true
            runAsUser: 65532
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            seccompProfile: {type: RuntimeDefault}
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: ca, mountPath: /etc/lengthwise-ca, readOnly: true}
      volumes:
        - name: ca
          configMap: {name: lengthwise-ca}
      containers:
        - name: application
          image: registry.example.com/my-application:v1.0.0
          env:
            - {name: OPENAI_BASE_URL, value: "http://127.0.0.1:8080/v1"}
            - {name: ANTHROPIC_BASE_URL, value: "http://127.0.0.1:8080"}
            # Only the application holds the key. The proxy passes it on.
            - name: OPENAI_API_KEY
              valueFrom:
                secretKeyRef: {name: my-application, key: LENGTHWISE_API_KEY}
            - name: ANTHROPIC_API_KEY
              valueFrom:
                secretKeyRef: {name: my-application, key: LENGTHWISE_API_KEY}
