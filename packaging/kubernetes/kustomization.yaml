# One pool of relays. docs/kubernetes.md has the steps.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: hawser
resources: [namespace.yaml, relays.yaml]
images:
  # Give the place to which you pushed the image that scripts/image made.
  - { name: hawser, newName: localhost/hawser, newTag: latest }
# Each generated name ends in a hash of the contents, so a change replaces the relays one by one.
configMapGenerator:
  - { name: hawser-relay, files: [relay.toml] }
secretGenerator:
  # Make it with `hawser keygen --pool pool.secret`.
  - { name: hawser-pool, files: [pool.secret] }
