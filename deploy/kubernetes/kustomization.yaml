# Create the Secret first; see docs/installation.md. Then: kubectl apply -k deploy/kubernetes
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - statefulset.yaml
  - services.yaml
  - disruption-budget.yaml
  - network-policy.yaml
images:
  - name: lengthwise
    newName: registry.example.com/lengthwise
    newTag: v0.1.0
# The generated name includes a hash of the file, so a change starts a rolling restart.
# To use `lengthwise reload` instead, add "options: {disableNameSuffixHash: true}".
configMapGenerator:
  - name: lengthwise
    files: [lengthwise.yaml]
