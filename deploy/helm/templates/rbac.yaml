apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
{{- /* Each namespace gets only the rules that its sources need. */}}
{{- $kindsByNamespace := dict }}
{{- range (include "lengthwise.config" . | fromYaml).pools }}
{{- range .sources }}
{{- if and .kubernetes (eq .kubernetes.kubeconfig "kubeconfig.yaml") }}
{{- $namespace := .kubernetes.namespace | default $.Release.Namespace | lower }}
{{- $_ := set $kindsByNamespace $namespace (concat (get $kindsByNamespace $namespace | default list) (keys .kubernetes)) }}
{{- end }}
{{- end }}
{{- end }}
{{- range $namespace, $kinds := $kindsByNamespace }}
{{- $name := printf "%s-%s-discovery" $.Release.Namespace $.Release.Name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  namespace: {{ $namespace }}
  labels: {{- include "lengthwise.labels" $ | nindent 4 }}
rules:
  {{- if has "service" $kinds }}
  - {apiGroups: [discovery.k8s.io], resources: [endpointslices], verbs: [list, watch]}
  {{- end }}
  {{- if has "inference_pool" $kinds }}
  - {apiGroups: [inference.networking.k8s.io], resources: [inferencepools], verbs: [list, watch]}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  namespace: {{ $namespace }}
  labels: {{- include "lengthwise.labels" $ | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $.Release.Name }}, namespace: {{ $.Release.Namespace }}}
{{- end }}
