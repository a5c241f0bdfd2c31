# One relay on each node that has the pool's label. The ends list those nodes' addresses, and choose
# among them by themselves. So there is no Service: a load balancer would part a connection's two ends.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: hawser-relay
spec:
  selector:
    matchLabels: { app.kubernetes.io/name: hawser-relay }
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: { maxUnavailable: 1 }
  # The ends must have found a relay again before the next one drains.
  minReadySeconds: 5
  template:
    metadata:
      labels: { app.kubernetes.io/name: hawser-relay }
      annotations: { prometheus.io/scrape: "true", prometheus.io/port: "9740" }
    spec:
      nodeSelector: { hawser-pool: fibre }
      # A node that is short of room then evicts other pods first.
      priorityClassName: system-node-critical
      # An overlay network would add delay, a NAT and a smaller MTU.
      hostNetwork: true
      automountServiceAccountToken: false
      # On SIGTERM the relay goes on forwarding until its connections have moved, so it needs no preStop hook.
      terminationGracePeriodSeconds: 25
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: relay
          image: hawser
          ports:
            - { name: relay, containerPort: 7300, protocol: UDP }
            - { name: metrics, containerPort: 9740, protocol: TCP }
          readinessProbe:
            httpGet: { path: /ready, port: metrics }
            periodSeconds: 2
            timeoutSeconds: 4
          livenessProbe:
            httpGet: { path: /health, port: metrics }
            periodSeconds: 5
            timeoutSeconds: 4
          # There is no CPU limit, because throttling stops a process for longer than a deadline.
          resources:
            requests: { cpu: "2", memory: 1Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/hawser, readOnly: true }
            - { name: secret, mountPath: /run/hawser, readOnly: true }
      volumes:
        - name: config
          configMap: { name: hawser-relay }
        - name: secret
          # 288 is mode 440.
          secret: { secretName: hawser-pool, defaultMode: 288 }
