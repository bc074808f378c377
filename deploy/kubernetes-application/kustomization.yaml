# An application with `lengthwise proxy` in each pod, for Kubernetes 1.29 or later. See docs/proxy.md.
# Create the Secret first. Then: kubectl apply -k deploy/kubernetes-application
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - deployment.yaml
images:
  - name: lengthwise
    newName: registry.example.com/lengthwise
    newTag: v0.1.0
  - name: my-application
    newName: registry.example.com/my-application
    newTag: v1.0.0
