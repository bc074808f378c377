{{- /* An upgrade that corrects a failed installation replaces that one's Job. */}}
{{- $isPending := .Release.IsInstall }}
{{- if and .Values.found (not $isPending) }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
{{- if and (eq (dig "metadata" "labels" "lengthwise/founds" "" .) $.Release.Name) (not (dig "status" "succeeded" 0 .)) }}
{{- $isPending = true }}
{{- end }}
{{- end }}
{{- end }}
{{- if and .Values.found $isPending }}
{{- $first := include "lengthwise.listReplicas" . | fromJsonArray | first }}
# This is no hook: with --wait, Helm would run that only once the replicas are ready, which they are not before it.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init-{{ .Release.Revision }}
  labels:
    {{- include "lengthwise.labels" . | nindent 4 }}
    lengthwise/founds: {{ .Release.Name }}
spec:
  template:
    metadata:
      labels:
        {{- include "lengthwise.labels" . | nindent 8 }}
        {{- merge (dict "app.kubernetes.io/name" (print .Release.Name "-init")) .Values.replicas.podLabels | toYaml | nindent 8 }}
      annotations: {{ toJson .Values.replicas.podAnnotations }}
    spec:
      {{- include "lengthwise.podSpec" (dict "root" . "pod" .Values.replicas) | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: init
          {{- include "lengthwise.container" . | nindent 10 }}
          args:
            - init
            - --admin={{ $first.admin }}
            - --start-timeout=10m
            - --timeout=10m
            {{- if .Values.tls.enabled }}
            - --ca-file=/etc/lengthwise-tls/ca.crt
            {{- end }}
          {{- $pod := dict "env" .Values.replicas.env "resources" (dict "limits" (dict "memory" "256Mi")) }}
          env: {{- include "lengthwise.env" (dict "root" . "pod" $pod) | indent 12 }}
          envFrom:
            - secretRef: {name: {{ include "lengthwise.secretName" . }}}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {{ toJson $pod.resources.limits }}
          volumeMounts:
            - {name: secrets, mountPath: /etc/lengthwise-secrets, readOnly: true}
            - {name: tls, mountPath: /etc/lengthwise-tls, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: {{ include "lengthwise.secretName" . }}-files, optional: true}
        - name: tls
          secret: {secretName: {{ include "lengthwise.tlsSecretName" . }}, optional: {{ not .Values.tls.enabled }}}
{{- end }}
