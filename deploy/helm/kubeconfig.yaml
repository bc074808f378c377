# The pod's own cluster, namespace and service account, from the volume "kubernetes" of templates/replicas.yaml.
apiVersion: v1
kind: Config
current-context: pod
contexts:
  - name: pod
    context: {cluster: pod, user: pod}
clusters:
  - name: pod
    cluster:
      server: https://kubernetes.default.svc
      certificate-authority: /etc/lengthwise-kubernetes/ca.crt
users:
  - name: pod
    user:
      tokenFile: /etc/lengthwise-kubernetes/token
