{{/* The labels of the nodes' pods, as the entries of a flow mapping. */}}
{{- define "acfl.nodeLabels" -}}
app.kubernetes.io/name: acfl, app.kubernetes.io/instance: {{ quote .Release.Name }}, app.kubernetes.io/component: node
{{- end }}

{{/* The zone of node .id, or nothing. */}}
{{- define "acfl.zone" -}}
{{- with .root.Values.zones }}{{ index . (mod (sub $.id 1) (len .)) }}{{ end }}
{{- end }}

{{/* The fields that every pod has. */}}
{{- define "acfl.podSettings" -}}
automountServiceAccountToken: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
tolerations: {{ toJson .Values.tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* The defaults are here, since "helm upgrade --reuse-values" ignores those of values.yaml. */}}
{{- define "acfl.jobResources" -}}
{{- $given := .Values.jobResources | default dict }}
{{- $limits := $given.limits | default dict }}
{{- $requests := dict "cpu" ($limits.cpu | default "1") "memory" ($limits.memory | default "512Mi") }}
{{- $defaults := dict "requests" $requests "limits" (dict "memory" (($given.requests | default dict).memory | default "2Gi")) }}
{{- toJson (mergeOverwrite $defaults $given) }}
{{- end }}

{{- define "acfl.containerSecurityContext" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* The flags by which a command reaches every node, with the Secret that is mounted at /secrets/operator. */}}
{{- define "acfl.connectionFlags" -}}
{{- range $id := untilStep 1 (add1 .Values.replicas | int) 1 -}}
- --endpoints=https://{{ $.Release.Name }}-{{ $id }}.{{ $.Release.Name }}-nodes:8443
{{ end -}}
- --ca-file=/secrets/operator/ca.pem
- --token-file=/secrets/operator/token
{{- end }}
