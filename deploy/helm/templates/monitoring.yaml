{{- if .Values.monitoring.enabled }}
{{- $name := .Release.Name }}
{{- $labels := merge (include "lengthwise.labels" . | fromYaml) .Values.monitoring.labels }}
{{- /* The rules and the dashboard expect one job for each cluster, whose name starts with "lengthwise". */}}
{{- $job := printf "lengthwise/%s/%s" .Release.Namespace $name }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  selector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      scheme: {{ include "lengthwise.scheme" . }}
      authorization:
        credentials: {name: {{ include "lengthwise.secretName" . }}, key: LENGTHWISE_READ_TOKEN}
      {{- if .Values.tls.enabled }}
      tlsConfig:
        serverName: {{ $name }}
        ca:
          secret: {name: {{ include "lengthwise.tlsSecretName" . }}, key: ca.crt}
      {{- end }}
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ $job }}}
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_name]}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}-frontend
  labels: {{ toJson $labels }}
spec:
  selector: {matchLabels: {app.kubernetes.io/name: {{ $name }}-frontend}}
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      relabelings:
        - {action: replace, targetLabel: job, replacement: {{ $job }}}
        - {action: replace, targetLabel: component, replacement: frontend}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}-sidecar
  labels: {{ toJson $labels }}
spec:
  selector: {matchLabels: {lengthwise/release: {{ $name }}}}
  podMetricsEndpoints:
    - port: sidecar-admin
      relabelings:
        - {action: replace, targetLabel: job, replacement: sidecars/{{ $job }}}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ $name }}
  labels: {{ toJson $labels }}
spec:
  groups:
    {{- range list "alerts" "autoscaling" }}
    {{- ($.Files.Get (printf "monitoring/%s.yml" .) | fromYaml).groups | required "the chart lacks deploy/monitoring" | toYaml | nindent 4 }}
    {{- end }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}-dashboard
  labels: {{ merge (dict "grafana_dashboard" "1") $labels | toJson }}
data:
  lengthwise.json: {{ .Files.Get "monitoring/grafana-dashboard.json" | toJson }}
{{- end }}
