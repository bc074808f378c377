{{- define "lengthwise.image" -}}
{{ required "image.repository is required; scripts/build-image builds the image" .Values.image.repository }}:
{{- .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{- define "lengthwise.secretName" }}{{ .Values.secretName | default .Release.Name }}{{ end }}

{{- define "lengthwise.tlsSecretName" }}{{ .Values.tls.secretName | default (print .Release.Name "-tls") }}{{ end }}

{{- define "lengthwise.scheme" }}{{ ternary "https" "http" .Values.tls.enabled }}{{ end }}

{{- define "lengthwise.labels" -}}
app.kubernetes.io/instance: {{ .Release.Name }}
app.kubernetes.io/part-of: lengthwise
{{- end }}

{{/* The StatefulSets, as a JSON list of their names and partitions. */}}
{{- define "lengthwise.listStatefulSets" }}
{{- $sets := list }}
{{- range .Values.partitions | default (list "") }}
{{- $name := ternary $.Release.Name (print $.Release.Name "-" .) (has . (list "" "main")) }}
{{- $sets = append $sets (dict "name" $name "partition" .) }}
{{- end }}
{{- toJson $sets }}
{{- end }}

{{/* The sources of all pools that have the key .kind, as a JSON list of that key's values. */}}
{{- define "lengthwise.listSources" }}
{{- $values := list }}
{{- range (.root.Values.config).pools }}
{{- range .sources }}
{{- with get . $.kind }}{{ $values = append $values . }}{{ end }}
{{- end }}
{{- end }}
{{- toJson (uniq $values) }}
{{- end }}

{{/* The seconds of a duration such as 1h30m. */}}
{{- define "lengthwise.convertToSeconds" }}
{{- mustToDate "2006-01-02Z07" "1970-01-01Z" | mustDateModify (toString .) | unixEpoch }}
{{- end }}

{{/* This covers the preStop sleep and shutdown_grace. */}}
{{- define "lengthwise.terminationGraceSeconds" }}
{{- add 15 (include "lengthwise.convertToSeconds" ((.Values.config).shutdown_grace | default "10m")) }}
{{- end }}

{{/* The fields that all pods share. .pod is the values of the replicas or of the front ends. */}}
{{- define "lengthwise.podSpec" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
nodeSelector: {{ toJson .pod.nodeSelector }}
tolerations: {{ toJson .pod.tolerations }}
{{- with .pod.priorityClassName }}
priorityClassName: {{ . }}
{{- end }}
{{- with .root.Values.zones }}
affinity:
  nodeAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      nodeSelectorTerms:
        - matchExpressions:
            - {key: topology.kubernetes.io/zone, operator: In, values: {{ toJson . }}}
{{- end }}
{{- include "lengthwise.pullSecrets" .root }}
{{- end }}

{{- define "lengthwise.pullSecrets" }}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ . }}
  {{- end }}
{{- end }}
{{- end }}

{{/* The fields that all containers share. */}}
{{- define "lengthwise.container" -}}
image: {{ include "lengthwise.image" . | quote }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  seccompProfile: {type: RuntimeDefault}
  capabilities:
    drop: [ALL]
{{- end }}

{{/* The variables that the replicas and the front ends share. GOMEMLIMIT is 85% of the memory limit. */}}
{{- define "lengthwise.env" }}
{{- $limit := dig "limits" "memory" "" .pod.resources | toString }}
{{- with get (dict "Gi" 1024 "Mi" 1 "G" 953.67 "M" 0.95367) (regexFind "[A-Za-z]+$" $limit) }}
- {name: GOMEMLIMIT, value: {{ mulf (regexFind "^[0-9.]+" $limit) . 0.85 | int }}MiB}
{{- end }}
{{- if not .root.Values.tls.enabled }}
- {name: LENGTHWISE_ALLOW_PLAINTEXT, value: "true"}
{{- end }}
{{- range .pod.env }}
- {{ toJson . }}
{{- end }}
{{- end }}

{{/* The variables of one kind of secret, SIDECAR or FRONTEND. The Secret's other keys would give full control. */}}
{{- define "lengthwise.secretEnv" }}
{{- range $suffix, $isOptional := dict "SECRET" false "SECONDARY_SECRET" true }}
- name: LENGTHWISE_{{ $.kind }}_{{ $suffix }}
  valueFrom:
    secretKeyRef:
      name: {{ include "lengthwise.secretName" $.root }}
      key: LENGTHWISE_{{ $.kind }}_{{ $suffix }}
      optional: {{ $isOptional }}
{{- end }}
{{- end }}

{{/* The readiness and the shutdown of a container that serves clients. */}}
{{- define "lengthwise.clientLifecycle" -}}
# This path ignores the generation servers, whose loss would remove every pod from the Service at once.
readinessProbe:
  httpGet: {path: /readyz/replica, port: client, scheme: {{ include "lengthwise.scheme" . | upper }}}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 2
lifecycle:
  # The container serves until the Service has stopped sending new connections.
  preStop:
    sleep: {seconds: 5}
{{- end }}

{{/* The Service for the clients of the pods with the name label .name. */}}
{{- define "lengthwise.clientService" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .name }}
  labels: {{- include "lengthwise.labels" .root | nindent 4 }}
  annotations: {{ toJson .pod.service.annotations }}
spec:
  type: {{ .pod.service.type }}
  selector:
    app.kubernetes.io/name: {{ .name }}
  ports:
    - {name: client, port: 8081, targetPort: client}
{{- end }}
