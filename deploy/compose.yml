# One node: docker compose --file deploy/compose.yml up
# Its tokens: docker compose --file deploy/compose.yml exec soundfix cat /site/cluster.json
# It speaks plain HTTP, so only this machine may reach it. Put a proxy with TLS in front for the others.
name: soundfix
services:
  soundfix:
    build: {context: .., dockerfile: deploy/Containerfile}
    # The node itself is the container's command, so that the engine starts it again if it ends.
    entrypoint: [sh, -c]
    command:
      - >-
        test -e /site/cluster.json || soundfix init /site 127.0.0.1 --data /site;
        exec soundfix node --settings /site/soundfix.toml --name n1 --host 0.0.0.0 --port 8401 --plain-http
    init: true
    ports: ["127.0.0.1:8401:8401"]
    restart: unless-stopped
    stop_grace_period: 15s
    volumes: ["site:/site"]
volumes:
  site:
