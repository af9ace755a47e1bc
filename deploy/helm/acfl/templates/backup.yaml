{{- with .Values.backup }}
{{- if .destination }}
{{- $isBucket := hasPrefix "s3://" .destination }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      template:
        spec:
          restartPolicy: Never
          {{- include "acfl.podSettings" $ | nindent 10 }}
          nodeSelector: {{ toJson $.Values.nodeSelector }}
          containers:
            - name: backup
              image: {{ quote $.Values.image }}
              args:
                - backup
                - --all-tasks
                - {{ print "--to=" .destination | quote }}
                {{- with .keep }}
                - --keep={{ int . }}
                {{- end }}
                {{- include "acfl.connectionFlags" $ | nindent 16 }}
              {{- if $isBucket }}
              envFrom:
                - secretRef: {name: {{ required "backup.environmentSecret is required for a bucket" .environmentSecret | quote }}}
              {{- end }}
              {{- if .caSecret }}
              env:
                - {name: AWS_CA_BUNDLE, value: /secrets/bucket/ca.crt}
              {{- end }}
              resources: {{ include "acfl.jobResources" $ }}
              securityContext: {{ include "acfl.containerSecurityContext" $ }}
              volumeMounts:
                - {name: operator, mountPath: /secrets/operator, readOnly: true}
                {{- if .caSecret }}
                - {name: bucket-ca, mountPath: /secrets/bucket, readOnly: true}
                {{- end }}
                {{- if not $isBucket }}
                - {name: destination, mountPath: {{ quote .destination }}}
                {{- end }}
          volumes:
            - name: operator
              secret: {secretName: {{ $.Release.Name }}-backup}
            {{- with .caSecret }}
            - name: bucket-ca
              secret: {secretName: {{ quote . }}, items: [{key: ca.crt, path: ca.crt}]}
            {{- end }}
            {{- if not $isBucket }}
            - name: destination
              persistentVolumeClaim: {claimName: {{ required "backup.claimName is required for a directory" .claimName | quote }}}
            {{- end }}
{{- end }}
{{- end }}
