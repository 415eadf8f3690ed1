{{- if not .Values.roots }}{{ fail "set roots to the directories that sources may be read from" }}{{ end -}}
# A secret, since it may have tenants' tokens.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-config
stringData:
  {{- range list "start" "ready" "stop" }}
  {{ . }}: |
    {{- $.Files.Get (print "files/" .) | nindent 4 }}
  {{- end }}
  common.toml: |
    roots = {{ toJson .Values.roots }}
    [link]
    gbps = {{ .Values.link.gbps }}
    # That leaves room for the headers of IPv6.
    datagram_bytes = {{ sub .Values.link.mtu 48 }}
    realtime = {{ .Values.link.realtime }}
    [api]
    socket = "/run/tagflow/api.sock"
    contained = true
    {{- .Values.config | nindent 4 }}
