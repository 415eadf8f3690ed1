{{- $pool := dict "top" . "pool" "sentinel" -}}
# In pods of their own, the sentinels outlast a daemon's crash and its pod's replacement.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-sentinel
spec:
  selector:
    matchLabels: {{- include "tagflow.labels" $pool | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tagflow.labels" $pool | nindent 8 }}
    spec:
      # The daemon finds it by an abstract socket.
      hostNetwork: true
      automountServiceAccountToken: false
      enableServiceLinks: false
      tolerations: {{ concat .Values.stable.tolerations .Values.transient.tolerations | uniq | toJson }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ quote .Values.stable.nodeLabel }}, operator: Exists}]
              - matchExpressions:
                  - {key: {{ quote .Values.stable.nodeLabel }}, operator: DoesNotExist}
                  {{- range $key, $value := .Values.transient.nodeSelector }}
                  - {key: {{ quote $key }}, operator: In, values: [{{ quote $value }}]}
                  {{- end }}
      containers:
        - name: sentinel
          image: {{ required "set image" .Values.image | quote }}
          # One that has had no daemon for a while ends, and so lets go of the disks.
          command:
            - sh
            - -c
            - trap exit TERM; while sleep 1; do tagflow sentinel --socket /run/tagflow/api.sock --supervised & wait; done
          resources: {requests: {cpu: 1m, memory: 16Mi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [DAC_READ_SEARCH]}
          volumeMounts:
            - {name: socket, mountPath: /run/tagflow}
            {{- range $at, $root := .Values.roots }}
            - {name: root-{{ $at }}, mountPath: {{ quote $root }}, readOnly: true, mountPropagation: HostToContainer}
            {{- end }}
      volumes:
        - {name: socket, hostPath: {path: /run/tagflow, type: DirectoryOrCreate}}
        {{- range $at, $root := .Values.roots }}
        - {name: root-{{ $at }}, hostPath: {path: {{ quote $root }}, type: DirectoryOrCreate}}
        {{- end }}
