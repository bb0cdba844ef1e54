# An emulated fleet on four machines, with no load of its own: see docs/testbed.md.
#
#   kubectl create secret generic skerry --from-literal=fleet.key="$(head -c 32 /dev/urandom | base64)"
#
# The image is yours to build: Python 3.11, `pip install '.[testbed]'`, and scenarios/ copied to /scenarios.
# Machines look each other up once, when they start, and a pod's own address changes when it is replaced. So
# the pods use their hosts' network, and each is tied to a host by its local volume.
apiVersion: v1
kind: Service
metadata:
  name: skerry
spec:
  clusterIP: None
  publishNotReadyAddresses: true  # no machine is ready until it has found the others
  selector:
    app: skerry
  ports:
    - {name: control, port: 7402}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: skerry
spec:
  serviceName: skerry
  replicas: 4  # as many as --machines names
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      app: skerry
  template:
    metadata:
      labels:
        app: skerry
    spec:
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      securityContext: {runAsNonRoot: true, runAsUser: 10000, fsGroup: 10000}
      affinity:
        podAntiAffinity:  # or a station's mirrors could share its host
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: skerry
      containers:
        - name: skerry
          image: skerry:0.1.0
          command: [skerry, up, /scenarios/peak.toml]
          args:
            - --out=/data
            - --machines=skerry-0.skerry,skerry-1.skerry,skerry-2.skerry,skerry-3.skerry
            - --place=$(PLACE)
            - --key-file=/secret/fleet.key
          env:
            - name: PLACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['apps.kubernetes.io/pod-index']
          resources:
            # No CPU limit: throttling would stop the emulator for milliseconds at a time.
            requests: {cpu: "4", memory: 4Gi}
          readinessProbe:
            tcpSocket: {port: 7402}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: secret, mountPath: /secret, readOnly: true}
      volumes:
        - name: secret
          secret: {secretName: skerry}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        storageClassName: local-storage
        resources:
          requests: {storage: 8Gi}
