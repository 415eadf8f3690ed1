{{- $pool := dict "top" . "pool" "transient" -}}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-transient
spec:
  selector:
    matchLabels: {{- include "tagflow.labels" $pool | nindent 6 }}
  template:
    {{- include "tagflow.pod" $pool | nindent 4 }}
        - {name: state, hostPath: {path: {{ quote .Values.transient.dir }}, type: DirectoryOrCreate}}
        - {name: node, hostPath: {path: /var/lib/tagflow-node, type: DirectoryOrCreate}}
      nodeSelector: {{ toJson .Values.transient.nodeSelector }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ quote .Values.stable.nodeLabel }}, operator: DoesNotExist}]
