{{- define "tagflow.labels" -}}
app.kubernetes.io/name: tagflow
app.kubernetes.io/instance: {{ .top.Release.Name }}
app.kubernetes.io/component: {{ .pool }}
{{- end }}

{{- define "tagflow.common" -}}
roots = {{ toJson .Values.roots }}
[link]
gbps = {{ .Values.link.gbps }}
# That leaves room for the headers of IPv6.
datagram_bytes = {{ sub .Values.link.mtu 48 }}
realtime = {{ .Values.link.realtime }}
[api]
socket = "/run/tagflow/api.sock"
contained = true
{{ .Values.config }}
{{- end }}

{{/* The secret is named by its contents, so no pod ever sees another revision's. */}}
{{- define "tagflow.config" -}}
{{ .Release.Name }}-config-{{ print (.Files.Glob "files/*").AsConfig (include "tagflow.common" .) | sha256sum | trunc 10 }}
{{- end }}

{{/* A pod of either pool. It ends within its list of volumes. */}}
{{- define "tagflow.pod" -}}
{{- $values := .top.Values }}
{{- $name := .top.Release.Name -}}
metadata:
  labels: {{- include "tagflow.labels" . | nindent 4 }}
spec:
  hostNetwork: true
  dnsPolicy: ClusterFirstWithHostNet
  serviceAccountName: {{ $name }}
  terminationGracePeriodSeconds: {{ $values.leaveSeconds }}
  enableServiceLinks: false
  tolerations: {{ toJson (get $values .pool).tolerations }}
  containers:
    - name: tagflow
      image: {{ required "set image" $values.image | quote }}
      command: [sh, /run/tagflow-config/start]
      env:
        - {name: NODE_IP, valueFrom: {fieldRef: {fieldPath: status.hostIP}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: FOUNDER, value: {{ $name }}-stable-0}
        - {name: SEEDS, value: {{ $name }}-seeds.{{ .top.Release.Namespace }}.svc}
        - {name: SECRET, value: {{ $name }}-tokens}
        - {name: TRANSIENT, value: {{ eq .pool "transient" | quote }}}
        - {name: RACK_FILE, value: {{ $values.rackFile | quote }}}
        {{- if eq .pool "transient" }}
        - {name: KEEP_FREE_PERCENT, value: {{ quote $values.transient.keepFreePercent }}}
        - {name: STABLE_LABEL, value: {{ quote $values.stable.nodeLabel }}}
        - {name: LEAVE_TAINTS, value: {{ toJson $values.transient.leaveTaints | quote }}}
        {{- end }}
      lifecycle:
        preStop:
          exec:
            command: [sh, /run/tagflow-config/stop]
      ports:
        - {containerPort: 7400, protocol: UDP}
      readinessProbe:
        exec:
          command: [sh, /run/tagflow-config/ready]
        timeoutSeconds: 5
      resources: {{ toJson $values.resources }}
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities:
          drop: [ALL]
          add: [DAC_READ_SEARCH, LEASE{{ if $values.link.realtime }}, SYS_NICE{{ end }}]
      volumeMounts:
        - {name: state, mountPath: /var/lib/tagflow}
        {{- if eq .pool "transient" }}
        - {name: node, mountPath: /var/lib/tagflow-node}
        {{- end }}
        - {name: socket, mountPath: /run/tagflow}
        - {name: config, mountPath: /run/tagflow-config}
        - {name: token, mountPath: /run/tagflow-token}
        {{- range $at, $root := $values.roots }}
        - {name: root-{{ $at }}, mountPath: {{ quote $root }}, readOnly: true, mountPropagation: HostToContainer}
        {{- end }}
        {{- with $values.rackFile }}
        - {name: rack, mountPath: {{ quote . }}, readOnly: true}
        {{- end }}
  volumes:
    - {name: socket, hostPath: {path: /run/tagflow, type: DirectoryOrCreate}}
    - {name: config, secret: {secretName: {{ include "tagflow.config" .top }}}}
    - name: token
      secret:
        secretName: {{ $name }}-tokens
        optional: true
        items: [{key: {{ .pool }}, path: token, mode: 256}]
    {{- range $at, $root := $values.roots }}
    - {name: root-{{ $at }}, hostPath: {path: {{ quote $root }}, type: DirectoryOrCreate}}
    {{- end }}
    {{- with $values.rackFile }}
    - {name: rack, hostPath: {path: {{ quote . }}, type: File}}
    {{- end }}
{{- end }}
