{{- /*
Each node has its own ReplicaSet, because the pods of a StatefulSet all refer to the same Secrets, and cannot choose their host names.
A ReplicaSet never replaces a running pod, so "helm upgrade" cannot stop a majority. See journal/helm-chart.md.
*/}}
{{- $zoneSizes := dict }}
{{- range $id := untilStep 1 (add1 .Values.replicas | int) 1 }}
{{- $name := printf "%s-%d" $.Release.Name $id }}
{{- $labels := printf "%s, acfl-node: \"%d\"" (include "acfl.nodeLabels" $) $id }}
{{- $zone := include "acfl.zone" (dict "root" $ "id" $id) }}
{{- $nodeSelector := deepCopy ($.Values.nodeSelector | default dict) }}
{{- if $zone }}
  {{- $_ := set $nodeSelector "topology.kubernetes.io/zone" $zone }}
  {{- $_ := set $zoneSizes $zone (add1 (get $zoneSizes $zone)) }}
  {{- if ge (mul 2 (get $zoneSizes $zone)) (int64 $.Values.replicas) }}
    {{- fail (printf "losing zone %q would end the quorum of %d replicas; each zone must hold under half" $zone (int $.Values.replicas)) }}
  {{- end }}
{{- end }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $name }}
  labels: { {{ $labels }} }
  annotations: {helm.sh/resource-policy: keep}
spec:
  accessModes: [ReadWriteOnce]
  {{- with $.Values.storage.className }}
  storageClassName: {{ quote . }}
  {{- end }}
  resources:
    requests: {storage: {{ quote $.Values.storage.size }}}
---
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: {{ $name }}
  labels: { {{ $labels }} }
spec:
  replicas: 1
  selector:
    matchLabels: { {{ $labels }} }
  template:
    metadata:
      labels: { {{ $labels }} }
    spec:
      hostname: {{ $name }}
      subdomain: {{ $.Release.Name }}-nodes
      {{- include "acfl.podSettings" $ | nindent 6 }}
      # Longer than http.drain_timeout, so that the node hands over its leadership.
      terminationGracePeriodSeconds: 30
      nodeSelector: {{ toJson $nodeSelector }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { {{ include "acfl.nodeLabels" $ }} }
      {{- if not $zone }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { {{ include "acfl.nodeLabels" $ }} }
      {{- end }}
      initContainers:
        - name: unpack
          image: {{ quote $.Values.initImage }}
          command:
            - sh
            - -euc
            - |
              mkdir -p /etc/acfl/node
              tar -xzf /secrets/node/node.tar.gz -C /etc/acfl/node
              # Without the bootstrap Secret, a new volume stays empty and its node rejoins.
              if [ ! -d /var/lib/acfl/data ]; then
                rm -rf /var/lib/acfl/staging
                mkdir /var/lib/acfl/staging
                if [ -f /secrets/bootstrap/node-{{ $id }}.tar.gz ]; then
                  tar -xzf /secrets/bootstrap/node-{{ $id }}.tar.gz -C /var/lib/acfl/staging
                fi
                sync -f /var/lib/acfl/staging
                mv /var/lib/acfl/staging /var/lib/acfl/data
                sync /var/lib/acfl
              fi
              ln -sfn /var/lib/acfl/data /etc/acfl/node/data
          # A pod reserves the larger of this and its other containers, so equal values add nothing and keep its QoS class.
          resources: {{ toJson $.Values.resources }}
          securityContext: {{ include "acfl.containerSecurityContext" $ }}
          volumeMounts:
            - {name: node, mountPath: /secrets/node, readOnly: true}
            - {name: bootstrap, mountPath: /secrets/bootstrap, readOnly: true}
            - {name: config, mountPath: /etc/acfl}
            - {name: data, mountPath: /var/lib/acfl}
      containers:
        - name: acfl
          image: {{ quote $.Values.image }}
          args:
            - serve
            - --config=/etc/acfl/node/acfl.toml
            {{- with $zone }}
            - {{ print "--zone=" . | quote }}
            {{- end }}
            {{- with get ($.Values.trustDisk | default dict) (toString $id) }}
            - {{ print "--trust-disk=" . | quote }}
            {{- end }}
          ports:
            - {name: https, containerPort: 8443}
            - {name: peer, containerPort: 8444}
          # Readiness selects the pods that receive clients, and paces evictions.
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          resources: {{ toJson $.Values.resources }}
          securityContext: {{ include "acfl.containerSecurityContext" $ }}
          volumeMounts:
            - {name: config, mountPath: /etc/acfl, readOnly: true}
            - {name: data, mountPath: /var/lib/acfl}
      volumes:
        - name: node
          secret: {secretName: {{ $.Release.Name }}-node-{{ $id }}}
        - name: bootstrap
          secret: {secretName: {{ $.Release.Name }}-bootstrap, optional: true}
        - name: config
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
        - name: data
          persistentVolumeClaim: {claimName: data-{{ $name }}}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  minAvailable: {{ sub .Values.replicas 1 }}
  selector:
    matchLabels: { {{ include "acfl.nodeLabels" . }} }
