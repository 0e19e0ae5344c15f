apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodeCount }}
  # No founder becomes ready before the others have started.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "vatline.labels" . }}
  template:
    metadata:
      labels: {{ include "vatline.labels" . }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        # A recursive chown changes the boot file, so the node would distrust its disk as a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: {{ .Values.topologyKey }}
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{ include "vatline.labels" . }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "vatline.labels" . }}
      containers:
        - name: vatline
          image: {{ required "set image to a build of deploy/Dockerfile" .Values.image | quote }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          envFrom: {{ toJson .Values.envFrom }}
          ports:
            - {name: node, containerPort: 7400}
            - {name: node-udp, containerPort: 7400, protocol: UDP}
            - {name: https, containerPort: 7401}
          startupProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /health, port: https, scheme: HTTPS}
            timeoutSeconds: 3
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 3
          resources: {{ toJson .Values.resources }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/vatline, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: data, mountPath: /var/lib/vatline}
      volumes:
        - name: config
          projected:
            defaultMode: 0440
            sources:
              {{- range $index := until (int .Values.nodeCount) }}
              {{- $pod := printf "%s-%d" $.Release.Name $index }}
              - secret:
                  name: {{ $pod }}
                  # No node has all of these files.
                  optional: true
                  items:
                    {{- range list "node.toml" "ca.pem" "node.pem" "node.key" "cluster.key" "founding.permit" "known-members.json" (printf "secrets-%d.json" (add1 $index)) }}
                    - {key: {{ . }}, path: {{ $pod }}/{{ . }}}
                    {{- end }}
              {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size }}}
