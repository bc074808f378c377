apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
data: {{- include "lengthwise.files" . | nindent 2 }}
