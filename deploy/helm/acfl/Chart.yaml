apiVersion: v2
name: acfl
description: A replicated coordinator for asynchronous clustered federated learning
version: 0.3.1
kubeVersion: ">=1.27.0-0"
