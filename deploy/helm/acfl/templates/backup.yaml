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
                - --keep={{ int .keep }}
                {{- include "acfl.connectionFlags" $ | nindent 16 }}
              {{- if $isBucket }}
              envFrom:
                - secretRef: {name: {{ required "backup.environmentSecret is required for a bucket" .environmentSecret | quote }}}
              {{- end }}
              resources:
                requests: {cpu: "1", memory: 512Mi}
              securityContext: {{ include "acfl.containerSecurityContext" $ }}
              volumeMounts:
                - {name: operator, mountPath: /secrets/operator, readOnly: true}
                {{- if not $isBucket }}
                - {name: destination, mountPath: {{ quote .destination }}}
                {{- end }}
          volumes:
            - name: operator
              secret: {secretName: {{ $.Release.Name }}-backup}
            {{- if not $isBucket }}
            - name: destination
              persistentVolumeClaim: {claimName: {{ required "backup.claimName is required for a directory" .claimName | quote }}}
            {{- end }}
{{- end }}
{{- end }}
