apiVersion: v2
name: lengthwise
description: A replicated gateway that keeps short replies instant while long ones finish
type: application
version: 0.5.0
appVersion: v0.5.0
# The sleep action of a preStop hook needs 1.30.
kubeVersion: ">=1.30.0-0"
