{{- if .Values.networkPolicy.enabled }}
{{- $name := .Release.Name }}
{{- $prometheus := dict "matchLabels" (dict "kubernetes.io/metadata.name" .Values.networkPolicy.monitoringNamespace) }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 8081}]
    - ports: [{port: 7081}]
      from:
        - podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
        - podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}-frontend}}
    - ports: [{port: 9081}]
      # A sidecar that registers itself can be anywhere.
      {{- if not (include "lengthwise.listSources" (dict "root" . "kind" "registration") | fromJsonArray) }}
      from:
        - podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
        - podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}-init}}
        - namespaceSelector: {{ toJson $prometheus }}
      {{- end }}
{{- if include "lengthwise.listSources" (dict "root" . "kind" "deployment") | fromJsonArray }}
---
# The engine's own port is not listed, because the scheduler assumes that it owns the slots.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}-sidecar
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  podSelector: {matchLabels: {lengthwise/release: {{ $name }}}}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7100}]
      from:
        - podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}}}
    - ports: [{port: 7101}]
      from:
        - namespaceSelector: {{ toJson $prometheus }}
{{- end }}
{{- if .Values.frontends.enabled }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ $name }}-frontend
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  podSelector: {matchLabels: {app.kubernetes.io/name: {{ $name }}-frontend}}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 8081}]
    - ports: [{port: 9081}]
      from:
        - namespaceSelector: {{ toJson $prometheus }}
{{- end }}
{{- end }}
