# Shoal's CSI driver. Set the image and --addr below, and see docs/manual/containers.md.
apiVersion: storage.k8s.io/v1
kind: CSIDriver
metadata:
  name: shoal
spec:
  attachRequired: false
  volumeLifecycleModes: [Persistent, Ephemeral]
  # Otherwise the kubelet could walk a whole show to give it to a pod's fsGroup.
  fsGroupPolicy: None
---
apiVersion: v1
kind: Namespace
metadata:
  name: shoal
  labels:
    pod-security.kubernetes.io/enforce: privileged
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: shoal-csi
  namespace: shoal
spec:
  selector:
    matchLabels: { app: shoal-csi }
  updateStrategy:
    rollingUpdate: { maxUnavailable: 5% }
  template:
    metadata:
      labels: { app: shoal-csi }
    spec:
      hostPID: true
      hostNetwork: true
      automountServiceAccountToken: false
      priorityClassName: system-node-critical
      nodeSelector: { kubernetes.io/os: linux }
      tolerations:
        - operator: Exists
      containers:
        - name: driver
          image: registry.example.com/shoal:0.7.0
          # With --enter-host, every path and every name of a server is the host's.
          args:
            - csi
            - --enter-host
            - --endpoint=unix:///var/lib/kubelet/plugins/shoal/csi.sock
            - --addr=shoal.example.com:7460
            - --
            - --zone=$(ZONE)
            - --max-memory=2GiB
          env:
            # From 1.35, Kubernetes copies this label from the host to the pod.
            - name: ZONE
              valueFrom:
                fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" }
          securityContext: { privileged: true }
          resources:
            requests: { cpu: 10m, memory: 64Mi }
          volumeMounts:
            - { name: systemd, mountPath: /systemd, readOnly: true }
        - name: registrar
          image: registry.k8s.io/sig-storage/csi-node-driver-registrar:v2.15.0
          args:
            - --csi-address=/plugin/csi.sock
            - --kubelet-registration-path=/var/lib/kubelet/plugins/shoal/csi.sock
          resources:
            requests: { cpu: 10m, memory: 32Mi }
          volumeMounts:
            - { name: plugin, mountPath: /plugin }
            - { name: registration, mountPath: /registration }
      volumes:
        - name: plugin
          hostPath: { path: /var/lib/kubelet/plugins/shoal, type: DirectoryOrCreate }
        - name: registration
          hostPath: { path: /var/lib/kubelet/plugins_registry, type: Directory }
        # Only systemd can take the mounts out of this pod's control group. This volume keeps the pod off a host that has
        # none, where the mounts would end with it.
        - name: systemd
          hostPath: { path: /run/systemd/system, type: Directory }
