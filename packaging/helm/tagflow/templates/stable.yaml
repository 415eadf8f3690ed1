{{- $pool := dict "top" . "pool" "stable" -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-seeds
spec:
  clusterIP: None
  # Hosts that have all moved find each other before any is ready.
  publishNotReadyAddresses: true
  selector: {{- include "tagflow.labels" $pool | nindent 4 }}
  ports:
    - {port: 7400, protocol: UDP}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-stable
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "tagflow.labels" $pool | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-stable
spec:
  replicas: {{ .Values.stable.replicas }}
  serviceName: {{ .Release.Name }}-seeds
  # After a power cut the voters need each other.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- include "tagflow.labels" $pool | nindent 6 }}
  template:
    {{- include "tagflow.pod" $pool | nindent 4 }}
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ quote .Values.stable.nodeLabel }}, operator: Exists}]
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.stable.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.stable.size }}
