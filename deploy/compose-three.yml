# Three nodes: docker compose --file deploy/compose-three.yml up
# Their tokens: docker compose --file deploy/compose-three.yml exec n1 cat /site/cluster.json
# They share one machine, so this is for trying failures. A real site gives each node a machine of its own.
name: soundfix-three
x-node: &node
  build: {context: .., dockerfile: deploy/Containerfile}
  depends_on: {init: {condition: service_completed_successfully}}
  init: true
  restart: unless-stopped
  stop_grace_period: 15s
services:
  init:
    build: {context: .., dockerfile: deploy/Containerfile}
    entrypoint: [sh, -c]
    command: ["test -e /site/cluster.json || soundfix init /site n1 n2 n3 --listen 0.0.0.0 --plain-http"]
    volumes: ["site:/site"]
  n1:
    <<: *node
    command: node --settings /site/machines/n1/soundfix.toml --name n1
    ports: ["127.0.0.1:8401:8401"]
    volumes: ["site:/site:ro", "n1:/var/lib/soundfix"]
  n2:
    <<: *node
    command: node --settings /site/machines/n2/soundfix.toml --name n2
    ports: ["127.0.0.1:8402:8401"]
    volumes: ["site:/site:ro", "n2:/var/lib/soundfix"]
  n3:
    <<: *node
    command: node --settings /site/machines/n3/soundfix.toml --name n3
    ports: ["127.0.0.1:8403:8401"]
    volumes: ["site:/site:ro", "n3:/var/lib/soundfix"]
volumes:
  site:
  n1:
  n2:
  n3:
