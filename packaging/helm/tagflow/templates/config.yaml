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
    {{- if eq . "start" }}
    found_until={{ if $.Release.IsInstall }}{{ now | dateModify "1h" | unixEpoch }}{{ else }}0{{ end }}
    {{- end }}
    {{- $.Files.Get (print "files/" .) | nindent 4 }}
  {{- end }}
  common.toml: |
    {{- include "tagflow.common" . | nindent 4 }}
{{- with lookup "v1" "Secret" .Release.Namespace (print .Release.Name "-config") }}
---
# That of 0.5.0, which Helm would delete under its pods.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .metadata.name }}
data: {{ toJson .data }}
{{- end }}
