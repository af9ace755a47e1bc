apiVersion: v2
name: acfl
description: A replicated coordinator for asynchronous clustered federated learning
version: 0.4.0
kubeVersion: ">=1.27.0-0"
