# Peers and operators must reach a node that is not ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ include "vatline.labels" . }}
  ports:
    - {name: node, port: 7400}
    - {name: node-udp, port: 7400, protocol: UDP}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-http
spec:
  selector: {{ include "vatline.labels" . }}
  ports:
    - {name: https, port: 7401}
