{{- if not .Values.roots }}{{ fail "set roots to the directories that sources may be read from" }}{{ end -}}
# A secret, since it may have tenants' tokens.
apiVersion: v1
kind: Secret
metadata:
  name: {{ include "tagflow.config" . }}
  # Pods that await their turn in a roll-out still start from the last one.
  annotations: {helm.sh/resource-policy: keep}
stringData:
  {{- range list "start" "ready" "stop" }}
  {{ . }}: |
    {{- $.Files.Get (print "files/" .) | nindent 4 }}
  {{- end }}
  common.toml: |
    {{- include "tagflow.common" . | nindent 4 }}
