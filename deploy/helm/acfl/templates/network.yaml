apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: { {{ include "acfl.nodeLabels" . }} }
spec:
  clusterIP: None
  # Nodes must resolve each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: { {{ include "acfl.nodeLabels" . }} }
  ports:
    - {name: https, port: 8443}
    - {name: peer, port: 8444}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson (.Values.service).annotations }}
spec:
  type: {{ (.Values.service).type | default "ClusterIP" }}
  selector: { {{ include "acfl.nodeLabels" . }} }
  ports:
    - {name: https, port: 443, targetPort: https}
{{- if ne (toString (.Values.networkPolicy).enabled) "false" }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels: { {{ include "acfl.nodeLabels" . }} }
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 8443}]
    - ports: [{port: 8444}]
      from:
        - podSelector:
            matchLabels: { {{ include "acfl.nodeLabels" . }} }
{{- end }}
