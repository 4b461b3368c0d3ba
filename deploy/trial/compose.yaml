# A trial alliance, one container a node, each of which sees only its own kit. From this folder:
#
#   export OWNER=$(id -u)
#   docker compose build operator ledger-0
#   docker compose run --rm operator provision alliance.toml --dir alliance --trial
#   docker compose up --detach
#   docker compose run --rm operator status alliance
#   docker compose run --rm operator submit alliance job.toml --name second
#   docker compose exec hospital-0 splitledger approve /kit second
#
# On a real machine, keep the one service that is its own, and publish the ports that it listens on.

x-confined: &confined
  image: localhost/splitledger
  user: "${OWNER:?export OWNER first}"
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: [no-new-privileges]
  ulimits: { nofile: "${MOST_FILES:-65536}", nproc: 32768, core: 0 }

x-node: &node
  <<: *confined
  restart: always
  # With status 78 a node has said what must be fixed first. Compose would restart it for ever,
  # so the container then stays as it is, and shows as unhealthy.
  entrypoint:
    - sh
    - -c
    - |
      rm -f /tmp/stopped
      SPLITLEDGER_GIVE_UP_STATUS=78 splitledger serve /kit
      status=$$?
      [ $$status = 78 ] || exit $$status
      echo "The node has stopped with status $$status. Mend that, and restart this container." >&2
      touch /tmp/stopped
      exec sleep infinity
  healthcheck: { test: [CMD, test, "!", -e, /tmp/stopped], interval: 10s, retries: 1 }

x-member: &member
  <<: *node
  image: localhost/splitledger-ledger
  build: { context: ../.., dockerfile: deploy/Containerfile, args: { EXTRA: "" } }
  networks: [core]

# An engine may make a missing folder, as root, and `provision` could not write there. So the kits are
# reached through the link `kits`, which leads nowhere until then: `up` fails, and makes nothing.
x-kit: &kit { type: bind, target: /kit }

networks:
  core: { internal: true } # hospitals have no way to the ledger
  edge: { internal: true }

services:
  operator:
    <<: *confined
    build: { context: ../.., dockerfile: deploy/Containerfile }
    profiles: [commands]
    networks: [edge]
    volumes: [".:/kit"]
  ledger-0:
    <<: *member
    volumes: [{ <<: *kit, source: ./kits/ledger-0 }]
  ledger-1:
    <<: *member
    volumes: [{ <<: *kit, source: ./kits/ledger-1 }]
  ledger-2:
    <<: *member
    volumes: [{ <<: *kit, source: ./kits/ledger-2 }]
  ledger-3:
    <<: *member
    volumes: [{ <<: *kit, source: ./kits/ledger-3 }]
  trunk-0:
    <<: *node
    networks: [core, edge]
    volumes: [{ <<: *kit, source: ./kits/trunk-0 }]
  trunk-1:
    <<: *node
    networks: [core, edge]
    volumes: [{ <<: *kit, source: ./kits/trunk-1 }]
  trunk-2:
    <<: *node
    networks: [core, edge]
    volumes: [{ <<: *kit, source: ./kits/trunk-2 }]
  hospital-0:
    <<: *node
    networks: [edge]
    volumes: [{ <<: *kit, source: ./kits/hospital-0 }]
  hospital-1:
    <<: *node
    networks: [edge]
    volumes: [{ <<: *kit, source: ./kits/hospital-1 }]
