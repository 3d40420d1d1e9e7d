# A job with both kinds of volume. It needs the secret "farm": see docs/manual/containers.md.
apiVersion: v1
kind: PersistentVolume
metadata:
  name: shoal-shows
spec:
  accessModes: [ReadWriteMany]
  capacity: { storage: 1Pi } # Kubernetes wants a figure, and nothing enforces it. Give the project a quota.
  storageClassName: ""
  claimRef: { namespace: default, name: shows }
  csi:
    driver: shoal
    volumeHandle: shoal-shows # Each volume needs its own.
    volumeAttributes: { folder: /shows }
    nodePublishSecretRef: { namespace: default, name: farm }
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: shows
  namespace: default
spec:
  accessModes: [ReadWriteMany]
  storageClassName: ""
  volumeName: shoal-shows
  resources:
    requests: { storage: 1Pi }
---
apiVersion: batch/v1
kind: Job
metadata:
  name: render
  namespace: default
spec:
  template:
    spec:
      restartPolicy: Never
      containers:
        - name: render
          image: busybox:1.37
          command: [sh, -c, "ls /software > /shows/software.txt"]
          volumeMounts:
            - { name: shows, mountPath: /shows }
            - { name: software, mountPath: /software }
      volumes:
        - name: shows
          persistentVolumeClaim: { claimName: shows }
        - name: software
          csi:
            driver: shoal
            readOnly: true
            volumeAttributes: { folder: /software }
            nodePublishSecretRef: { name: farm }
