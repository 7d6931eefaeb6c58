# One node: docker compose --file deploy/compose.yml up
# Its tokens: docker compose --file deploy/compose.yml exec soundfix cat /site/cluster.json
# It speaks plain HTTP, so only this machine may reach it. Put a proxy with TLS in front for the others.
name: soundfix
services:
  soundfix:
    build: {context: .., dockerfile: deploy/Containerfile}
    command: up --dir /site --host 0.0.0.0 --port 8401 --plain-http
    init: true
    ports: ["127.0.0.1:8401:8401"]
    restart: unless-stopped
    stop_grace_period: 15s
    volumes: ["site:/site"]
volumes:
  site:
