# The pool lists these servers as "servers_dns: sidecar://my-model-servers:7100".
apiVersion: v1
kind: Service
metadata:
  name: my-model-servers
spec:
  clusterIP: None
  selector:
    app.kubernetes.io/name: my-model-server
  ports:
    - {name: sidecar, port: 7100, targetPort: sidecar}
