# One pool of relays. docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: hawser
resources: [namespace.yaml, relays.yaml]
images:
  # Give the place to which you pushed the image that scripts/image made, and its version.
  # Only a new tag starts a rolling update, so do not use `latest`.
  - { name: hawser, newName: localhost/hawser, newTag: 0.4.0 }
# Each generated name ends in a hash of the contents, so a change replaces the relays one by one.
configMapGenerator:
  - { name: hawser-relay, files: [relay.toml] }
secretGenerator:
  # Make it with `hawser keygen --pool pool.secret`.
  - { name: hawser-pool, files: [pool.secret] }
