{{- if and (ne .Values.topologyKey "kubernetes.io/hostname") (gt (int .Values.nodeCount) (int .Values.domainCount)) }}
{{- fail (printf "nodeCount=%d exceeds domainCount=%d, so one value of topologyKey=%s could hold the majority of a vat. Lower nodeCount (drain running nodes first), set domainCount to the number of values that this label has, or set topologyKey=kubernetes.io/hostname to tolerate only the loss of a host." (int .Values.nodeCount) (int .Values.domainCount) .Values.topologyKey) }}
{{- end }}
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
      affinity:
        # The anti-affinity does not restrict a host that lacks the label.
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions: [{key: {{ .Values.topologyKey }}, operator: Exists}]
        # The cluster takes each pod for a failure domain, since a StatefulSet cannot assign an index to a zone.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ .Values.topologyKey }}
              labelSelector:
                matchLabels: {{ include "vatline.labels" . }}
      initContainers:
        - name: copy-config
          image: &image {{ required "set image to a build of deploy/Dockerfile" .Values.image | quote }}
          command: [sh, -c, {{ .Files.Get "files/copy-config.sh" | toJson }}, copy-config, /data/config, /witness]
          resources: {{ toJson .Values.resources }}
          securityContext: &securityContext
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: witness, mountPath: /witness}
      containers:
        - name: vatline
          image: *image
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # A request is no limit, so the node would count all cores of its host.
            - name: VATLINE_MAX_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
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
          securityContext: *securityContext
          volumeMounts:
            - {name: config, mountPath: /etc/vatline, subPathExpr: $(POD_NAME), readOnly: true}
            - {name: data, mountPath: /var/lib/vatline}
            - {name: witness, mountPath: /var/lib/vatline/config}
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
  # The log's witness detects a rollback of the data only from another volume.
  volumeClaimTemplates:
    {{- range $name, $size := dict "data" .Values.storage.size "witness" .Values.storage.witnessSize }}
    - metadata:
        name: {{ $name }}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ required "set storage.size and storage.witnessSize" $size }}}
    {{- end }}
