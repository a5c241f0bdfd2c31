apiVersion: v1
kind: Namespace
metadata:
  name: hawser
  labels:
    # No stricter level allows the host's network. The pods ask for no other privilege.
    pod-security.kubernetes.io/enforce: privileged
