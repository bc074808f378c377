{{- if .Values.frontends.enabled }}
{{- $name := print .Release.Name "-frontend" }}
{{- $pod := .Values.frontends }}
{{- $scope := dict "root" . "pod" $pod "name" $name }}
{{- $selector := dict "matchLabels" (dict "app.kubernetes.io/name" $name) }}
{{- include "lengthwise.clientService" $scope }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ $name }}}
  minReplicas: {{ $pod.minCount }}
  maxReplicas: {{ $pod.maxCount }}
  metrics:
    - type: Resource
      resource:
        name: cpu
        target: {type: Utilization, averageUtilization: {{ $pod.targetCPUPercent }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  maxUnavailable: 25%
  selector: {{ toJson $selector }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  # The autoscaler sets the number of pods.
  strategy:
    rollingUpdate: {maxUnavailable: 0}
  selector: {{ toJson $selector }}
  template:
    metadata:
      labels:
        {{- include "lengthwise.labels" . | nindent 8 }}
        {{- merge (dict) $selector.matchLabels $pod.podLabels | toYaml | nindent 8 }}
      annotations: {{ toJson $pod.podAnnotations }}
    spec:
      {{- include "lengthwise.podSpec" $scope | nindent 6 }}
      terminationGracePeriodSeconds: {{ include "lengthwise.terminationGraceSeconds" . }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: {{ toJson $selector }}
      containers:
        - name: frontend
          {{- include "lengthwise.container" . | nindent 10 }}
          args:
            - frontend
            - --listen=0.0.0.0:8081
            - --admin=0.0.0.0:9081
            - --url={{ include "lengthwise.scheme" . }}://{{ .Release.Name }}:8081
            {{- if .Values.tls.enabled }}
            - --ca-file=/etc/lengthwise-tls/ca.crt
            - --tls-cert-file=/etc/lengthwise-tls/tls.crt
            - --tls-key-file=/etc/lengthwise-tls/tls.key
            {{- end }}
          env:
            {{- include "lengthwise.secretEnv" (dict "root" . "kind" "FRONTEND") | indent 12 }}
            {{- include "lengthwise.env" $scope | indent 12 }}
          ports:
            - {name: client, containerPort: 8081}
            - {name: admin, containerPort: 9081}
          # The client port opens only once a replica has answered.
          livenessProbe:
            httpGet: {path: /healthz, port: admin}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          {{- include "lengthwise.clientLifecycle" . | nindent 10 }}
          resources: {{ toJson $pod.resources }}
          volumeMounts:
            - {name: tls, mountPath: /etc/lengthwise-tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: {{ include "lengthwise.tlsSecretName" . }}, optional: {{ not .Values.tls.enabled }}}
{{- end }}
