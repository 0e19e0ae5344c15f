{{- define "vatline.labels" -}}
{{ dict "app.kubernetes.io/name" "vatline" "app.kubernetes.io/instance" .Release.Name | toJson }}
{{- end }}
