# vLLM with a sidecar in each pod. Create the Secret first; see docs/sidecar.md.
# Then: kubectl apply -k deploy/kubernetes-vllm
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources:
  - deployment.yaml
  - service.yaml
  - network-policy.yaml
images:
  - name: lengthwise
    newName: registry.example.com/lengthwise
    newTag: v0.1.0
  # Pin this to the version that you have tested.
  - name: vllm
    newName: vllm/vllm-openai
    newTag: latest
