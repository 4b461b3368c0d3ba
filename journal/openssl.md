# A newer OpenSSL in the virtual environment

**The problem.** TLS and TCP took 53 of a step's 223 CPU ms. Debian 12's OpenSSL 3.0 does not use AVX-512 for AES-GCM, and 3.2
does. We had [deleted our own way round that](public-tls.md#aesc-is-deleted), and write no cryptography.

**The decision.** `operations/openssl.py` fetches conda-forge's newest OpenSSL 3 with py-rattler, which is on PyPI, so a user
needs no conda. A `.pth` file loads the library while the environment's Python starts. If anything fails, the system's library
serves.

## The gain by itself

On two cores of a shared AMD Zen 5 with AVX-512, at a load of about 25. The settings took turns.

Two processes sent 16 MiB each way over loopback through `session.c`, 100 times. These are CPU ms for one exchange, at both ends
together. The script was not kept.

| | AES-256 | AES-128 |
|---|---|---|
| OpenSSL 3.0.19 | 55.6, 49.2, 52.3 | 51.2, 51.8, 52.3 |
| OpenSSL 3.6.5 | 33.7, 36.6, 27.9 | 30.5, 31.6, 34.5 |

So the library saves 19 ms a step, by the medians. AES-128 saves 2 ms or less, which is within the noise. The choice of cipher
therefore stays with the host's `openssl.cnf`.

A whole `run` of 400 steps, with 4 uneven hospitals and 3 servers, took 295 and 302 CPU ms a step at hospitals and servers with the old
library, and 272 and 303 with the new one, start-up included. Other work took a third of the cores during the second pair, and
there was no third pair. So these runs only agree with the table in their first pair.

## How the library is loaded

A process has one `libssl.so.3`, which is the first that it loads, and `import hashlib` loads the system's. The options that lost
were reasoned through, and not built.

| option | why not |
|---|---|
| `LD_LIBRARY_PATH` | Every shell, unit and script would have to set it. |
| A search path compiled into `session.c` | The loader ignores it, since a library of that name is already there. |
| Loading it at the top of the package | A script that imports PyTorch first would silently get the slow one. |
| OpenSSL 4, which has another name, or a static build from source | Each update would mean compiling again, and one wheel could not serve both libraries. |
| Debian 13 as the container's base | It helps only the container, and changes its Python and its etcd too. |

## What the copy must not change

- conda-forge's build looks for `openssl.cnf` and for trusted certificates under its own prefix. A hospital's policy on ciphers
  would have been dropped without a word. So that folder is a link to the system's, and a trial compares the two libraries' ciphers.
- A host in FIPS mode keeps its own library. We had no such host to try.
- The system's updates do not patch the copy. The docs, `preflight` and the installer all name the command that does.
