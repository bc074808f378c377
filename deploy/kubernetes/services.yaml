apiVersion: v1
kind: Service
metadata:
  name: lengthwise
spec:
  selector:
    app.kubernetes.io/name: lengthwise
  ports:
    - {name: client, port: 8081, targetPort: client}
---
apiVersion: v1
kind: Service
metadata:
  name: lengthwise-peers
spec:
  clusterIP: None
  # A replica becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: lengthwise
  ports:
    - {name: peer, port: 7081, targetPort: peer}
    - {name: admin, port: 9081, targetPort: admin}
