{{/* The files of the directory /etc/lengthwise. */}}
{{- define "lengthwise.files" }}
{{- $files := dict "lengthwise.yaml" (include "lengthwise.config" .) "kubeconfig.yaml" (.Files.Get "kubeconfig.yaml") }}
{{- toYaml (merge $files .Values.files) }}
{{- end }}

{{- define "lengthwise.config" }}
{{- $config := deepCopy (.Values.config | default dict) }}
{{- range list "replicas" "tls" }}
{{- if hasKey $config . }}{{ fail (printf "config.%s is set by the chart; use the top-level value %s" . .) }}{{ end }}
{{- end }}
{{- $_ := set $config "replicas" (include "lengthwise.listReplicas" . | fromJsonArray) }}
{{- if .Values.tls.enabled }}
{{- $_ := set $config "tls" (dict "cert_file" "/etc/lengthwise-tls/tls.crt" "key_file" "/etc/lengthwise-tls/tls.key") }}
{{- end }}
{{- range required "config.pools is required; see docs/kubernetes.md" $config.pools }}
{{- range $source := .sources }}
{{- with .deployment }}
{{- $_ := set $source "kubernetes" (dict "service" (print $.Release.Name "-sidecar-" .name) "scheme" "sidecar") }}
{{- $_ := unset $source "deployment" }}
{{- end }}
{{- with .kubernetes }}{{ $_ := set . "kubeconfig" (.kubeconfig | default "kubeconfig.yaml") }}{{ end }}
{{- end }}
{{- end }}
{{- toYaml $config }}
{{ end }}

{{/* The key `replicas` of the configuration, as JSON. */}}
{{- define "lengthwise.listReplicas" }}
{{- $replicas := list }}
{{- range $set := include "lengthwise.listStatefulSets" . | fromJsonArray }}
{{- range until (int $.Values.replicas.count) }}
{{- $name := printf "%s-%d" $set.name . }}
{{- $host := printf "%s.%s-peers" $name $.Release.Name }}
{{- $replica := dict "name" $name "listen" (print $host ":8081") "peer" (print $host ":7081") "admin" (print $host ":9081") }}
{{- with $set.partition }}{{ $_ := set $replica "partition" . }}{{ end }}
{{- with $.Values.replicas.zoneByName }}
{{- $_ := set $replica "zone" (get . $name | required (printf "replicas.zoneByName lacks %s; list all replicas or none" $name)) }}
{{- end }}
{{- $replicas = append $replicas $replica }}
{{- end }}
{{- end }}
{{- toJson $replicas }}
{{- end }}
