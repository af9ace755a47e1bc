# "helm test" waits until "acfl cluster status" succeeds.
apiVersion: v1
kind: Pod
metadata:
  name: {{ .Release.Name }}-status
  annotations: {helm.sh/hook: test}
spec:
  restartPolicy: OnFailure
  {{- include "acfl.podSettings" . | nindent 2 }}
  nodeSelector: {{ toJson .Values.nodeSelector }}
  containers:
    - name: status
      image: {{ quote .Values.image }}
      args:
        - cluster
        - status
        {{- include "acfl.connectionFlags" . | nindent 8 }}
      resources: {{ include "acfl.jobResources" . }}
      securityContext: {{ include "acfl.containerSecurityContext" . }}
      volumeMounts:
        - {name: operator, mountPath: /secrets/operator, readOnly: true}
  volumes:
    - name: operator
      secret: {secretName: {{ .Release.Name }}-viewer}
