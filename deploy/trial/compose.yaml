# A trial alliance, one container a node, each of which sees only its own kit. From this folder:
#
#   export OWNER=$(id -u)
#   docker compose run --rm operator provision alliance.toml --dir alliance --trial
#   docker compose up --detach
#   docker compose run --rm operator status alliance
#
# On a real machine, keep the one service that is its own, and publish the ports that it listens on.

x-node: &node
  image: splitledger
  user: "${OWNER:?export OWNER first}"
  init: true
  restart: on-failure
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  ulimits: { nofile: 65536, core: 0 }

networks:
  core: { internal: true } # hospitals have no way to the ledger
  edge: { internal: true }

services:
  operator:
    <<: *node
    build: { context: ../.., dockerfile: deploy/Containerfile }
    profiles: [commands]
    restart: "no"
    networks: [edge]
    volumes: [".:/kit"]
  ledger-0:
    <<: *node
    networks: [core]
    volumes: ["./alliance/kits/ledger-0:/kit"]
  ledger-1:
    <<: *node
    networks: [core]
    volumes: ["./alliance/kits/ledger-1:/kit"]
  ledger-2:
    <<: *node
    networks: [core]
    volumes: ["./alliance/kits/ledger-2:/kit"]
  ledger-3:
    <<: *node
    networks: [core]
    volumes: ["./alliance/kits/ledger-3:/kit"]
  trunk-0:
    <<: *node
    networks: [core, edge]
    volumes: ["./alliance/kits/trunk-0:/kit"]
  trunk-1:
    <<: *node
    networks: [core, edge]
    volumes: ["./alliance/kits/trunk-1:/kit"]
  trunk-2:
    <<: *node
    networks: [core, edge]
    volumes: ["./alliance/kits/trunk-2:/kit"]
  hospital-0:
    <<: *node
    networks: [edge]
    volumes: ["./alliance/kits/hospital-0:/kit"]
  hospital-1:
    <<: *node
    networks: [edge]
    volumes: ["./alliance/kits/hospital-1:/kit"]
