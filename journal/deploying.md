# The unit and the container are run by a drill

**The problem.** Nothing in `deploy/` had been run since release 0.1, because we had no container registry and no machine with systemd.
Compose restarted a node with a mistake in its kit for ever. And `up` before `provision` left empty folders, owned by root, in the way.

**The decision.** `tests/deploy/` builds the image on a base from `debootstrap`, runs Compose against podman, and boots the same files
under `systemd-nspawn` for the unit. The image now uses Debian's own Python, so that the drill's base and the default base are alike.
Building both images takes 4 to 5 minutes, and the drill of each engine took 100 to 140 s on a busy machine.

## A node that must not be restarted

systemd has `RestartPreventExitStatus`. Compose has nothing like it. We built only the last of these.

| option | against it |
|---|---|
| `restart: on-failure:5` | It counts kills too, so a node that has served for months would one day stay down. |
| turn statuses 1 and 2 into 0 | The container shows as a success. And podman starts only containers with `restart: always` after a reboot. |
| keep the container, without its node, and mark it unhealthy | It takes seven lines of shell in the Compose file. |

The shell is not in the image, so `docker run` still gives the node's own exit status.

## `up` before `provision`

| option | result |
|---|---|
| `create_host_path: false` | `docker-compose` 1.29.2 rejects the file. |
| the long form of a bind mount | podman 4.3 makes the missing folders all the same. |
| let `provision` accept empty folders | Not built: they belong to root, and `provision` runs as a user. |
| mount each kit through a link that leads nowhere until `provision` has run | `up` fails with "no such file or directory", and makes nothing. |

## What the drill's machine would not give

Root could not raise a hard limit there, so the containers ran with 20,000 open files and not with 65,536. The Compose file takes that number
from `MOST_FILES`, and names a limit on processes, since podman otherwise asks for more than such a machine grants. The machine had no
systemd of its own, so podman ran no health checks by itself, and the drill asks for each one.
