{{- if (.Values.serviceMonitor).enabled }}
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.serviceMonitor.labels }}
spec:
  # The headless Service, which also lists the nodes that are not ready.
  selector:
    matchLabels: { {{ include "acfl.nodeLabels" . }} }
  endpoints:
    - port: https
      scheme: https
      authorization:
        credentials: {name: {{ .Release.Name }}-viewer, key: token}
      tlsConfig:
        serverName: {{ .Release.Name }}.{{ .Release.Namespace }}.svc
        ca:
          secret: {name: {{ .Release.Name }}-viewer, key: ca.pem}
      relabelings:
        # The alert rules select this job.
        - {action: replace, targetLabel: job, replacement: acfl}
        # A pod's address changes at each restart.
        - {action: replace, targetLabel: instance, sourceLabels: [__meta_kubernetes_pod_label_acfl_node], replacement: "{{ .Release.Name }}-$1"}
{{- end }}
