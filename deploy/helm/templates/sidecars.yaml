{{- $grace := .Values.sidecars.shutdownGrace }}
{{- range include "lengthwise.listSources" (dict "root" . "kind" "deployment") | fromJsonArray }}
{{- $name := print $.Release.Name "-sidecar-" .name }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" $ | nindent 4 }}
spec:
  clusterIP: None
  selector:
    lengthwise/sidecar: {{ $name }}
  ports:
    - {name: sidecar, port: 7100, targetPort: sidecar}
---
# Helm cannot change a Deployment that it does not own, so `kubectl patch` applies this.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" $ | nindent 4 }}
data:
  patch: |
    spec:
      template:
        metadata:
          labels:
            lengthwise/sidecar: {{ $name }}
            lengthwise/release: {{ $.Release.Name }}
        spec:
          terminationGracePeriodSeconds: {{ add 30 (include "lengthwise.convertToSeconds" $grace) }}
          {{- include "lengthwise.pullSecrets" $ | indent 10 }}
          containers:
            - name: {{ .container | default "vllm" }}
              # Both containers are stopped at once. This keeps the engine running until the sidecar has drained.
              lifecycle:
                # The nulls remove an earlier hook. With "$patch: replace", a container without one would get none.
                preStop: {httpGet: {path: /drained, port: 7101}, exec: null, sleep: null}
            - name: lengthwise-sidecar
              {{- include "lengthwise.container" $ | nindent 14 }}
              args:
                - sidecar
                - --engine=http://127.0.0.1:{{ .port | default 8000 }}
                - --listen=0.0.0.0:7100
                - --admin=0.0.0.0:7101
                - --shutdown-grace={{ $grace }}
              env: {{- include "lengthwise.secretEnv" (dict "root" $ "kind" "SIDECAR") | indent 16 }}
              ports:
                - {name: sidecar, containerPort: 7100}
                - {name: sidecar-admin, containerPort: 7101}
              livenessProbe:
                httpGet: {path: /healthz, port: sidecar-admin}
                periodSeconds: 10
                timeoutSeconds: 5
                failureThreshold: 6
              resources: {{ toJson $.Values.sidecars.resources }}
{{- end }}
