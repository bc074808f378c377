{{- $name := .Release.Name }}
{{- $pod := .Values.replicas }}
{{- $scope := dict "root" . "pod" $pod "name" $name }}
{{- $scheme := include "lengthwise.scheme" . | upper }}
{{- if and .Values.partitions (not (has "main" .Values.partitions)) }}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace $name }}
{{- if not (dig "metadata" "labels" "lengthwise/partition" "" .) }}
{{- fail (printf "partitions=%v would abandon the volumes of the undivided cluster; name its partition main" $.Values.partitions) }}
{{- end }}
{{- end }}
{{- end }}
{{- include "lengthwise.clientService" $scope }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-peers
  labels: {{- include "lengthwise.labels" . | nindent 4 }}
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: {{ $name }}
  ports:
    - {name: peer, port: 7081, targetPort: peer}
    - {name: admin, port: 9081, targetPort: admin}
{{- range include "lengthwise.listStatefulSets" . | fromJsonArray }}
{{- $selector := dict "matchLabels" (dict "app.kubernetes.io/name" $name "lengthwise/statefulset" .name) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .name }}
  labels: {{- include "lengthwise.labels" $ | nindent 4 }}
spec:
  # Five replicas then survive one unplanned failure during an eviction.
  maxUnavailable: 1
  selector: {{ toJson $selector }}
---
# A partition is one StatefulSet, also across zones: several would restart their pods at once, and lose the majority.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .name }}
  labels:
    {{- include "lengthwise.labels" $ | nindent 4 }}
    lengthwise/partition: {{ quote .partition }}
spec:
  replicas: {{ $pod.count }}
  serviceName: {{ $name }}-peers
  # `lengthwise init` and a restart of all pods need every replica, so no pod can wait for another's readiness.
  podManagementPolicy: Parallel
  # This lets leadership return to a restarted replica before the next one stops.
  minReadySeconds: 15
  selector: {{ toJson $selector }}
  template:
    metadata:
      labels:
        {{- include "lengthwise.labels" $ | nindent 8 }}
        {{- merge (dict) $selector.matchLabels $pod.podLabels | toYaml | nindent 8 }}
      {{- $checksum := ternary (include "lengthwise.files" $ | sha256sum) "" $.Values.restartOnChange }}
      annotations: {{ merge (dict "lengthwise/config-checksum" $checksum) $pod.podAnnotations | toJson }}
    spec:
      {{- include "lengthwise.podSpec" $scope | nindent 6 }}
      serviceAccountName: {{ $name }}
      terminationGracePeriodSeconds: {{ include "lengthwise.terminationGraceSeconds" $ }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          # Otherwise tainted nodes, such as GPU nodes, count as empty domains and block scheduling.
          nodeTaintsPolicy: Honor
          labelSelector: {{ toJson $selector }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          {{- if $.Values.zones }}
          whenUnsatisfiable: DoNotSchedule
          minDomains: {{ len $.Values.zones }}
          {{- else }}
          whenUnsatisfiable: ScheduleAnyway
          {{- end }}
          labelSelector: {{ toJson $selector }}
      containers:
        - name: lengthwise
          {{- include "lengthwise.container" $ | nindent 10 }}
          args:
            - serve
            - --config=/etc/lengthwise/lengthwise.yaml
            - --node=$(POD_NAME)
            - --data-dir=/var/lib/lengthwise
            - --runtime-dir=/run/lengthwise
            - --bind=0.0.0.0
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- if $.Values.tls.enabled }}
            # For the operator's commands in `kubectl exec`.
            - {name: LENGTHWISE_CA_FILE, value: /etc/lengthwise-tls/ca.crt}
            {{- end }}
            {{- include "lengthwise.env" $scope | indent 12 }}
          envFrom:
            - secretRef: {name: {{ include "lengthwise.secretName" $ }}}
          ports:
            - {name: client, containerPort: 8081}
            - {name: peer, containerPort: 7081}
            - {name: admin, containerPort: 9081}
          startupProbe:
            httpGet: {path: /healthz, port: client, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: client, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          {{- include "lengthwise.clientLifecycle" $ | nindent 10 }}
          resources: {{ toJson $pod.resources }}
          volumeMounts:
            - {name: config, mountPath: /etc/lengthwise, readOnly: true}
            - {name: secrets, mountPath: /etc/lengthwise-secrets, readOnly: true}
            - {name: tls, mountPath: /etc/lengthwise-tls, readOnly: true}
            - {name: kubernetes, mountPath: /etc/lengthwise-kubernetes, readOnly: true}
            - {name: data, mountPath: /var/lib/lengthwise}
            - {name: runtime, mountPath: /run/lengthwise}
      volumes:
        # The sync marker must outlive the container, and be no part of a snapshot of the data volume.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: config
          configMap: {name: {{ $name }}}
        # Unlike variables, these files change in a running pod, and `lengthwise reload` reads them again.
        - name: secrets
          secret: {secretName: {{ include "lengthwise.secretName" $ }}-files, optional: true}
        - name: tls
          secret: {secretName: {{ include "lengthwise.tlsSecretName" $ }}, optional: {{ not $.Values.tls.enabled }}}
        # The files that kubeconfig.yaml names.
        - name: kubernetes
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
              - downwardAPI:
                  items:
                    - {path: namespace, fieldRef: {fieldPath: metadata.namespace}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $pod.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ $pod.storage.size }}}
{{- end }}
