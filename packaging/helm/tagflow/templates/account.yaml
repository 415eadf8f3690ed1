# A pod that is stopping reads its node and its set, to see whether it will return.
{{- $name := .Release.Name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
{{- range $kind := list "ClusterRole" "Role" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}
metadata:
  name: {{ $.Release.Namespace }}-{{ $name }}
rules:
  {{- if eq $kind "Role" }}
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ $name }}-stable], verbs: [get]}
  - {apiGroups: [apps], resources: [daemonsets], resourceNames: [{{ $name }}-transient], verbs: [get]}
  {{- else }}
  - {apiGroups: [""], resources: [nodes], verbs: [get]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $kind }}Binding
metadata:
  name: {{ $.Release.Namespace }}-{{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $kind }}, name: {{ $.Release.Namespace }}-{{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ $.Release.Namespace }}}
{{- end }}
