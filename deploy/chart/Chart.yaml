apiVersion: v2
name: vatline
description: A Vatline cluster. See docs/containers.md.
version: 0.6.0
appVersion: 0.6.0
