# Four nodes. Pod acfl-N is node N. deploy/README.md shows how to create the two Secrets.
apiVersion: v1
kind: Service
metadata:
  name: acfl-nodes
spec:
  clusterIP: None
  # Nodes must resolve each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: acfl}
  ports:
    - {name: https, port: 8443}
    - {name: peer, port: 8444}
---
apiVersion: v1
kind: Service
metadata:
  name: acfl
spec:
  selector: {app.kubernetes.io/name: acfl}
  ports:
    - {name: https, port: 443, targetPort: https}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: acfl
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: acfl}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: acfl
spec:
  # Changing replicas does not change the membership; use "acfl member".
  replicas: 4
  ordinals: {start: 1}
  serviceName: acfl-nodes
  # No node is ready until a majority runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: acfl}
  template:
    metadata:
      labels: {app.kubernetes.io/name: acfl}
    spec:
      automountServiceAccountToken: false
      # Longer than http.drain_timeout, so that the node hands over its leadership.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: acfl}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: acfl}
      initContainers:
        - name: unpack
          image: docker.io/library/busybox:1.37
          command:
            - sh
            - -euc
            - |
              archive=node-${POD_NAME##*-}.tar.gz
              mkdir -p /etc/acfl/node
              tar -xzf "/secrets/nodes/$archive" -C /etc/acfl/node
              # Without the Secret acfl-bootstrap, a new volume stays empty and its node rejoins.
              if [ ! -d /var/lib/acfl/data ]; then
                rm -rf /var/lib/acfl/staging
                mkdir /var/lib/acfl/staging
                if [ -f "/secrets/bootstrap/$archive" ]; then
                  tar -xzf "/secrets/bootstrap/$archive" -C /var/lib/acfl/staging
                fi
                sync
                mv /var/lib/acfl/staging /var/lib/acfl/data
                sync
              fi
              ln -sfn /var/lib/acfl/data /etc/acfl/node/data
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: nodes, mountPath: /secrets/nodes, readOnly: true}
            - {name: bootstrap, mountPath: /secrets/bootstrap, readOnly: true}
            - {name: config, mountPath: /etc/acfl}
            - {name: data, mountPath: /var/lib/acfl}
      containers:
        - name: acfl
          image: acfl:0.3.1
          args: [serve, --config, /etc/acfl/node/acfl.toml]
          ports:
            - {name: https, containerPort: 8443}
            - {name: peer, containerPort: 8444}
          # Readiness selects the pods that receive clients, and paces rolling updates and evictions.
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
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext: *restricted
          volumeMounts:
            - {name: config, mountPath: /etc/acfl, readOnly: true}
            - {name: data, mountPath: /var/lib/acfl}
      volumes:
        - name: nodes
          secret: {secretName: acfl-nodes}
        - name: bootstrap
          secret: {secretName: acfl-bootstrap, optional: true}
        - name: config
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
