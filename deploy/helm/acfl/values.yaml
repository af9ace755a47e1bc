# The number of nodes. Changing it does not change the membership; deploy/README.md has the steps.
replicas: 4

# Values of the workers' label topology.kubernetes.io/zone, assigned to the nodes in turn.
# Each zone must hold under half of the nodes. A node's volume stays in its zone, so never reorder the list.
zones: []

# Build it with deploy/Dockerfile.
image: acfl:0.4.0
initImage: docker.io/library/busybox:1.37
imagePullSecrets: []

# "acfl plan" prints the cores, the memory and the disk of a node.
resources:
  requests: {cpu: "4", memory: 8Gi}
  limits: {memory: 8Gi}
# Those of the backup and of "helm test", in place of requests of 1 CPU and 512Mi and a memory limit of 2Gi.
# A limit is also the default of its request, and a memory request that of its limit.
# A ResourceQuota on limits.cpu needs that limit both here and in resources.
jobResources: {}
storage:
  size: 100Gi
  # Choose SSDs with volumeBindingMode WaitForFirstConsumer. Empty selects the default class.
  className: ""
nodeSelector: {}
tolerations: []

# The value of --trust-disk, by node ID. Set it only as a node's alarm says; it applies to one state of that disk.
trustDisk: {}

service:
  type: ClusterIP
  annotations: {}

# Admits only the nodes to the peer port.
networkPolicy:
  enabled: true

# Needs the Prometheus Operator, and RELEASE.NAMESPACE.svc in --public-names.
serviceMonitor:
  enabled: false
  labels: {}

backup:
  # s3://BUCKET/PREFIX, or a directory of claimName. Empty disables the CronJob.
  destination: ""
  schedule: "0 3 * * *"
  # 0 deletes no backup.
  keep: 7
  # A Secret with AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
  environmentSecret: ""
  # A Secret whose ca.crt verifies the bucket's certificate, in place of the public authorities.
  caSecret: ""
  # A PersistentVolumeClaim, which is mounted at destination.
  claimName: ""
